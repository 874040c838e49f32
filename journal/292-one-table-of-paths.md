# One table of paths

2027-01-08. Status: adopted. Code: `context/paths.rs`, `ship/{sources,slow_paths}.rs`.

## The problem

Each copy found its own way, by six mechanisms: taking sources in turn, probes, detours, stand-ins, forwarded pulls with fetches for the receiver, and moving lanes. Their timeouts added up (BUG-685, 1502).
None could tell one node's slow link from a region's, so a gateway either stayed on a bad link (BUG-391, 1590) or sent a large entry again and again (BUG-1501).

## The design

**Pings fill a table before anything fails.** An answer says what the node can ship and whom it reaches. Choosing a source is then a ranking, which asks nobody. That saves a round trip at each failure, and a dead holder is never asked.

**Neighbours relay messages, and third regions relay records.** A neighbour keeps no state, and need not be in the lane, which covers `replicas = 1` (BUG-363). There may be one at each end, since both ends can be cut off.
A third region is pulled from as before, because it has the records already and may outlive their origin.

**A slow path is left on evidence.** A probe is answered twice, on the control channel and then with 32 KiB on the bulk channel. The gap between them leaves out the path's length. If the region's own link is full, every probe queues too, and nothing changes.

| Option | Why not |
|---|---|
| Try the other path with real records, as before | What is on its way crosses twice. A catch-up on a thin link took 40 s, not 32. |
| Time an empty message on the bulk channel | An idle path always looks faster than the one in use, if each connection has its own queue. Not built. |
| Ping every node | It grows with the square of the cluster. Eight of each region, and those that share a lane, are enough to find a relay. |

Seven scripts of BUG-363, 391, 685, 1501, 1502 and 1590 that were expected to fail passed at the first run, unchanged.

## Costs and doubts

- A node of three regions of three sends 40 pings a second, not 10. Pulls are repeated half as often, and in one message for each source.
- A probe on a cold connection may wait for TCP's slow start, and so miss its 100 ms. Slow paths were tested only in the simulator.
- Only shipping is relayed. An epoch lane's head that cannot reach a region still cannot ask it about topics.
- BUG-1122 is not mended, and its script still takes 2.1 s. Ten megabytes must come through a third region within 1 s of a heal, and finding that the direct link is slow takes nearly all of that.

## Wrong guesses

- In a split, a gateway passed over each source that fell silent for 4 s. So at the heal it was asking any but its usual one. Only a source that answers pings and not pulls is passed over now.
- A large entry on a slow card delayed the answers to pings and pulls, and was pulled five times. Parts of a message count as signs of life, as before.
