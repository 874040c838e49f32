# 350: The audit after the rebuild

**The question.** Replication's messages, shipping, placement, readers, groups, checkpoints and the bucket's pacing were rebuilt after [the last audit](263-the-audit-of-0.5.md).
Keyed batches and deleted topics are new. Do [the promises](../docs/PROMISES.md) still hold under faults? The auditor wrote none of that code.

**The answer.** No run found a lost entry or a wrong answer. **But every run of `main.py` failed,** by missed times or by ending early, so the times are not shown to hold.

## What ran

The machine has 32 cores, and was shared with other builds and tests. Two to four runs went side by side. Data was in memory, so no sync was tested. Nodes were release builds without LTO.
Scenarios had `--rate 150 --excuse-slow-nodes`. The rows marked † had an unoptimized Python package. *Ended* means that the cluster was not healthy a minute after a fault. Each such cluster recovered once its load stopped, and was judged.

| Commit | Run | Faults | Acknowledged | Load | Missed times |
|---|---|---|--:|---|---|
| `e0970511` | `applications`† | 1 of 17, ended | 63,646 | 68 to 248 | Heal 12.7 s, backlog 17.7 s, local reads timed out in a split |
| `e0970511` | `catch_up`† | 1 of 4, ended | 49,723 | 68 to 248 | |
| `e0970511` | `moves`† | 5 of 16, ended | 82,690 | 60 to 248 | |
| `e0970511` | `applications` | 5 of 17, ended | 116,373 | 93 to 145 | Heal 1.7 s, local wait in a split 1.1 s |
| `e0970511` | `catch_up` | 2 of 4, ended | 89,015 | 134 to 173 | |
| `e0970511` | `moves` | 4 of 16, ended | 83,248 | 143 to 173 | |
| `e0970511` | `bucket`, and a restore | 3 of 17, ended | 50,709 | 159 to 227 | Heal 2.5 s, local wait 2.2 s, round a cut 3.6 s |
| `e0970511` | `lost_route` | All 4 | 77,235 | 180 to 227 | Along an open path 9.8 s |
| `38c11588` | Seed 1, with the eight faults that no run had reached | All 8 | 45,017 | 168 to 203 | Heal 1.5 s, local wait 2.2 s, round a cut 3.2 s |
| `38c11588` | `applications` | All 17 | 188,642 | 75 to 150 | Heal 2.4 s, local wait 3.7 s, round a cut 3.8 s |
| `38c11588` | `catch_up` | All 4 | 138,706 | 34 to 136 | |
| `38c11588` | `moves` | All 16 | 149,056 | 34 to 136 | Heal 1.2 s, backlog 5.3 s |

The median append took 0.2 s in the best of these runs, and 1.3 s in the worst. Its limit is 75 ms. No run finished the harness's forgeries.

Two more runs† were never judged. Seed 1, at `--rate 300`, stopped before its first fault, since a named writer could not open, and the harness hid the error.
Its region's lanes and copies were stalled then. The harness now prints the error, and opens again only after the documented one for a new name. An early `crowd.py` stopped at an unhealthy cluster, and now judges it too.

## A crowd on one client

`testing/audit/crowd.py` is new. Sixty readers share one Python client: tails, tails that stop for up to 12 s, tails that reopen, and polls. Some entries overrun a subscription's window.
Each reader must get exactly what a new client replays, and each poll must have the newest entry of each shard that was acknowledged before it began.
Keyed HTTP batches are abandoned and repeated at any node. Every stamp that they are told, even in an error, must be in two regions, with each entry once and in its key's order.
A group of 14 members and a causal group read two topics, and their results must equal the log. A topic is deleted and created again throughout.
The ten faults are kills of one, two and all nodes of a region, two wipes, two pauses, a stop, an isolated node and a split.

| Commit | Seed | Appends | Deliveries | Polls | Entries in batches | Lives of the topic | Result |
|---|--:|--:|--:|--:|--:|--:|---|
| `e0970511` | 1 | 4,600 | 81,174 | 1,966 | 76,099 | 38 | Held |
| `38c11588` | 2 | 5,435 | 121,876 | 2,492 | 52,894 | 48 | Held |
| `38c11588` | 3 | 4,038 | 93,319 | 1,891 | 59,249 | 32 | Held |

We then spoiled seed 3's record in eight ways, and the checks caught each. The check of deletion was not among them.

## Each promise

| Promise | Result |
|---|---|
| 1 to 6: durability, order, atomicity, causality, freshness, retries | Held. |
| 7: dead clients and fences | Held, in time. |
| 8, 9: splits and healing | Answers were right, but **late**. The large backlog is untested. |
| 10: retention and trims | Trims held. Retention is untested. |
| 11 to 13: guards, topics, starts | Held. A deletion was checked only in the region that made it. |
| 14: groups | Order and once-only held. Takeovers took up to 3.5 s of their 5. Resets, skips and forced moves are untested. |
| 15 to 17: snapshots, state machines, the bucket | Held. The bucket never went away, and its run had too little data to fill a disk. |

**Not run:** the probes, the other scenarios, the drills, `--upgraded`, TLS, Kafka's clients, and the brief's throughput.

## Was it only the machine?

We did not show that. With every node starved, `e0970511`'s placement set each aside in turn ("it held up a lane"), and placed 3 to 20 lanes a second until the load stopped.
In `moves`, copies changed their source about 30 times a second, and remote entries fell 25 s behind, though only about 2,300 were missing. The moves probably prolong the trouble that causes them.
No run of `38c11588` ended early. It has three changes to how placement judges a busy node, but three of its four runs also had a lighter machine.

As a control, `38cc8214`, from before the rebuild, ran beside `e0970511` for 40 s. Each had 12 nodes, 1,500 appends a second and no faults, at a load of 215.

| | Append, p50 and p99 | Remote delivery, p50 and p99 | Failovers |
|---|---|---|--:|
| `38cc8214` | 87 and 264 ms | 713 and 1,319 ms | 5 |
| `e0970511` | 76 and 244 ms | 578 and 1,171 ms | 1 |

So the older code is as slow on this machine. Neither fell into constant moves, so the control says nothing about those. The audit should be repeated with free cores.
