# 466: The audit of Kafka's clients, power cuts and S3

**The question.** [The last audit](435-the-audit-of-raises-and-buckets.md) left out syncs, S3, Kafka's clients, forced moves of groups, upgrades, and raises with a bucket. Do the promises hold there? The auditor wrote none of Sennit.

**The answer.** Nothing acknowledged was lost, and Sennit's own clients got no wrong answer in any run. Kafka's producers had records stored twice, in two ways. The machine was too busy to show that the times hold.

## What we added

We listed the promises afresh from the brief and the shortened manual. That added lines 135 to 165 to [the list](../testing/audit/PROMISES.md), and changed the wording of no older one. Line 152 was reworded after the fix of BUG-2601.

| Addition | Why this way |
|---|---|
| `outages.py` makes a kill a power cut. A preloaded library notes each write, rename and fsync, and the cut keeps a random part of what was not synced. | A killed process keeps its page cache, so kills test no sync. As a kind of cluster, it serves three loads. |
| `s3.py` fails, loses answers, acts late, flips bits and cuts answers short. | A real server behind a proxy would need Go. This one checks no signature, which the product's own tests do. |
| `kafka_clients.py` notes every offset that any client is told, and compares it with a native replay, and then with a restore. | `testing/kafka` tries one feature at a time, and past bugs were in combinations. |
| `expiries.py` appends each entry atomically to a topic that loses entries and to one that is kept. | The kept topic says what a lagging reader of the other was owed. |
| `walk.py` takes one random step at a time, with clients that keep old topics and bookmarks. | Without concurrency, a lag or a trim has exactly one right answer. |

## What it found

| Bug | How it showed |
|---|---|
| 2600 | A producer that outlived a deleted topic got a fatal error from the next topic of that name. |
| 2601 | A stored batch that was retried after a raise was called invalid. We found it by reading, while tracing 2602. |
| 2602 | Hundreds of an idempotent producer's records were stored twice, in a lax topic. Another topic's raise had refused one of its batches, so librdkafka renumbered those that awaited a retry. |
| 2603 | While a raise was unfinished, batches that were placed by the new count were refused for 45 s. |
| 2604 | A broker's task panicked when its consumer's topic was deleted. We first reported that as an abort, which it was not. |
| 2605 | The recipe for adding a region stalled the old ones. |
| 2606 | After those fixes, 102 records were stored twice. A short script then did the same: one batch got a retriable refusal, the next was "out of order", and librdkafka renumbered again. |

A probe also saw `was_committed` give mixed answers after a topic was created again. We took that for a gap in the documents, and a review showed it to be BUG-2661.

**Our own mistakes.** The first power cuts made the data folder anew, and the nodes rightly took it for a copy. The bucket's faults then ran on a clock of their own, which can keep a cluster unhealthy, so they now end with each node's fault.
The walk first expected a stale guard to name an entry, and its model missed entries that had just crossed the link.

**Three tests were changed,** and someone else checked each. `expiries.py` now lets a read from `oldest` begin apart on each origin's chain, which is looser: the manual had promised a hole in no shard, but chains expire apart.
Its Kafka consumers now start at a number, since librdkafka's log showed it looking up "beginning" twice and going back. `new_region` follows the mended recipe.

## The runs

The machine has 32 cores, and was shared with builds and tests. Data was in memory. While the scripts were being written they had six cores, at loads of 30 to 150:

| Commit | Run | Result |
|---|---|---|
| `fbaffb34` | `kafka_clients` 1, four times | Three ended by our mistakes or our time limit. The last had BUG-2602 and 2603, was unhealthy after its first fault, and its groups did not catch up. |
| | `kafka_clients` 2 | BUG-2600 alone |
| | `raises` 5, `crowd` 7, `walk` 1 to 10, `late_retries` upgraded | Passed, the walks once their model was mended |
| | `crowd` 6 | Unhealthy: uploads were 56 s behind. Our S3 server was probably the limit. |
| | `expiries` 1 twice, and 2 | BUG-2604, and twice the holes after `oldest` |
| | `expiries` 1 and 2, without syncs | The first lost nothing, since replicas mended each other's torn writes. So a region's first cut now keeps nothing, and the second failed as it must. |
| | Seed 11 upgraded, two faults | It first did not start, as the harness asked old nodes with the new program. Then late: median 0.31 s. |
| `714deca7` | `expiries` 3 | Passed |
| | `kafka_clients` 3 | Our script did not expect librdkafka's own refusal of a topic that it thought deleted. All else passed. |

The last runs had 16 cores, at loads of 86 to 262. Others used those until 19:01. **We then starved them ourselves:** two runs fill 16 cores even at `--rate 150`, judging takes minutes of eight, and in the end we ran four or more at once to cover more.
The commit is `77f2657b` and the seed 24, unless a row says otherwise. Rows marked * had the default rate, and the other timed ones 150. *Median* is that of appends, whose limit is 75 ms.

| Run | Acknowledged | Result |
|---|--:|---|
| The probes, `walk`, and `crowd` and `raises` with power cuts | 228,000 | Passed |
| Nine drills | 229,000 | Passed |
| `new_region` | 107,135 | **Stalled** (BUG-2605). It passed with the mended recipe. |
| `expiries` | 27,477 | Failed, by librdkafka's second lookup |
| `expiries` 28 with power cuts, on `14e0445d` | 23,577 | Passed, after a start that met our own port |
| `kafka_clients` 28, on `14e0445d` | 129,772 | **Broken** (BUG-2606) |
| `host_names`, `lost_route` | 180,958 | Passed: heal 0.98 s, medians 39 and 26 ms |
| Seed 27* | 355,548 | Late: heal 1.22 s, median 95 ms. It caught all 26 forgeries. |
| Seed 21* | 504,246 | **Unhealthy** after 5 faults. Late: heal 7.9 s, backlog 12 s, round a cut 13 s, an append in a split never succeeded, median 0.73 s |
| `applications`* | 374,366 | **Unhealthy** after 3. Late: median 0.73 s |
| Seed 23* | 572,830 | **Unhealthy** after 14. Late: heal 1.28 s, median 163 ms |
| `tls`* | 560,829 | **Unhealthy** after 11. Late: heal 1.79 s, wait in a split 1.003 s, median 187 ms |
| `tls` 26 | 102,224 | **Unhealthy** after 7. Late: median 146 ms |
| `bucket` | 106,601 | **Unhealthy** after 5. Late: median 215 ms |
| `applications` 26 | 303,492 | Late: heal 1.58 s, median 103 ms. Our time limit ended its forgeries. |
| `slow_link`, `hostile_tokens`, `isolation` | 131,736 | Late: medians 81, 96 and 217 ms. We started `isolation` twice by mistake. Both failed, and one's output overwrote the other's. |
| `retention` | 283,733 | Late: heal 1.73 s, median 229 ms |
| `restores` | 212,508 | Late: heal 3.5 s, median 303 ms |
| `bucket_losses` | 71,581 | Late: heal 4.3 s, backlog 11 s, wait in a split 1.19 s, median 318 ms |
| Seed 22, founded by 0.4.0 | 158,125 | Late: **heal 21 s,** backlog 22 s, wait in a split 2.2 s, median 337 ms. It missed the forgery for `ends_are_fresh`. |

Each unhealthy cluster had a node that stayed set aside as slow, and those runs lacked `--excuse-slow-nodes`. In the heal of 21 s, at a load of 253, east's links to central were still coming up after 9 s. That resembles BUG-2361, but we did not trace it.
Nor did we trace the missed forgery. It moves one read by a second, which shows only if something was acknowledged in that second.

## After the last fixes

On `f5f3519d`, `walk` passed with seed 31, and so did `kafka_clients`, `raises` and `expiries` with power cuts. Two timed runs then had 20 cores to themselves, one at a time. Each ran once, and kept every limit.

| Run | Acknowledged | Worst heal, s | Worst backlog, s | Worst wait in a split, s |
|---|--:|--:|--:|--:|
| Seed 32 | 253,303 | 0.90 | 1.28 | 0.11 |
| `bucket` 33 | 346,722 | 0.86 | 1.56 | 0.16 |

## Not checked

The other scenarios' times on a quiet machine. `settings`, `overload`, `moves`, `catch_up`, `applications_retained` and `many_writers`. Kafka's clients other than librdkafka. An upgrade under load, since `--upgraded` only founds the cluster with the old program. A real disk or S3 server.
