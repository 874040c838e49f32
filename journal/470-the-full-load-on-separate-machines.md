# The full load on separate machines

2027-01-08. Status: a measurement.

## The questions

One machine with 32 cores runs out of them at about 2 million appends a second in three regions, so it cannot answer these. [Three servers a site](352-three-servers-a-site.md) carry only a tenth of the load.

1. On the fewest servers on which the bare control has room, does Sennit hold 3 million a second, and how far is it from the control?
2. Does it take a hot spot of 800,000 more?
3. How long do appends wait when a head is killed, frozen or loses power at that load?
4. How soon are 30 million entries readable after a split of ten minutes?
5. Does one region scale from 6 servers to 12 and 24?
