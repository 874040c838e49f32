# 971: The engine's thread keeps its rule

2027-01-10. Status: the new rule is refuted. Code: `node/src/engine/threads.rs`. The loser is "node: try a later move of the engine to its own thread".

**Leaving at 0.95 cores and returning under 1.25 saves up to a core in three regions, but it takes one busy region's p99 from 17 ms to between 37 and 200. So both limits stay at 0.8.**

## The problem

The engine leaves the network's thread when that is 80% busy, and returns when both together would be. At 3 million a second in three regions it always leaves, though one thread would do.
A study of short runs found that a *late* rule saved 0.6 cores and 4.5 ms. It had no quiet pair of the whole scene, and had not tried one region.

## The runs

One 32-core VM ran one build with each rule in turn, on new seeds. The build had 16 codegen units in place of 4. No run had a violation. *Withheld* is the cores that the host took. Times are in ms.

| `full-load`, whole | Taken, million | Cores | Append p99 | Remote p99 | Withheld |
|---|---|---|---|---|---|
| As it is | 3.00, 3.00, 3.00 | 14.8, 14.4, 15.0 | 53, 48, 31 | 389, 367, 256 | 0.9, 1.3, 0.1 |
| Late | 2.98, 3.00, 3.00 | 15.0, 13.5, 14.0 | **635**, 18, 22 | 1,098, 171, 205 | 1.0, 0.4, 0.2 |

The first run as it is had one failover. Only the third pair was quiet on both sides, and there the late rule won by a core and 10 ms.

Next is the same file with only `east`, measured for 4 s after a warm-up of 4. Nothing was withheld.

| One region | Cores at 2.2 million | Append p99 | Cores at 3 million | Append p99 |
|---|---|---|---|---|
| As it is | 3.8, 3.7, 3.5 | 12.7, 13.1, 12.6 | 4.8, 4.9, 4.6 | 17, 17, 16 |
| Late | 3.4, 3.3, 3.2 | 15.6, 14.6, 13.6 | 4.6, 4.5, 4.2 | **79, 200, 37** |

Both took all that was offered.

## Why

This is inferred from the limits, and the moves were not counted. The same work takes about a fifth more on two threads. So work of 0.95 to 1.04 cores both leaves and returns, four times a second, and each stay on a full thread builds a queue.
The late rule may also just leave too late, since these short runs measure soon after the ramp.

The gain in three regions comes where the machine is full and a spared wake-up is worth most. Users give each node its own machine, which is like the second table. There the late rule trades latency for a core that is idle anyway.

Leaving at 0.95 and returning under 0.8 cannot flap, and was not run. At 2.2 million it would probably cost the 1 to 3 ms above.

## The test

`a_steady_load_never_sends_the_engine_to_and_fro` tries every load from nothing to three cores, and another test follows a burst. The product is unchanged.
