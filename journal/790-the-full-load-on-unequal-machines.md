# The full load on separate, unequal machines

2027-01-10. Status: a measurement, under way.

## The questions

One machine has one kind of core and no network, so it cannot answer these. The fast path, compressed records, [weights](725-weights.md) and one lane for each node have never run on separate machines.

On a *slice* of three sites of nine servers and four generators, with the full load's bytes for each server:

1. How far is Sennit from the bare control?
2. Does one lane for each node balance as well as two?
3. Do weights come to rest?
4. What limits a catch-up, and do eight connections from the first byte still help?
5. Is CUBIC as good as BBR inside a site?

Then once on three sites of 27 servers, since a slice has a third of the peers and of the weak machines:

6. Do 3 million a second hold for five minutes?
7. How long do appends wait through a kill, a freeze and a loss of power at that load?
8. Is a hot spot of 800,000 a second taken whole?
9. How soon are 30 million entries readable after a heal?
10. How few servers hold the load?
