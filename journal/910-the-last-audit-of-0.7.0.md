# 910: The last audit of 0.7.0

2027-01-10. Status: a review. Code: `testing/audit`.

**The question.** Do the brief's and the manual's promises hold on the release's code, while nodes fail under load? The auditor wrote none of Sennit.

**The answer.** No run lost, doubled or reordered an entry, or gave a wrong answer. One found a stall, [BUG-4800](bug-4800-a-wiped-node-keeps-filling-its-small-disk.md), which is open, and which 0.6.0 has too. Some missed a time, and a weight does not always rise as the manual says.
**The machine was not quiet.** The audit had 16 of its 32 cores, and builds and simulations filled the others. So a time that was kept is evidence, and one that was missed is not traced.

## The runs

Two ran at a time, and in the last five minutes three. They kept up to 14 of the 16 cores busy, and all of them during our builds, which runs marked * overlapped. *Load* is the whole machine's load average.
Programs were release builds. Data was on a disk, except that `churn.py` and BUG-4800's script had it in memory. Clusters had the default count of lanes unless the script sets its own. *Median* is that of appends, whose limit is 75 ms. A heal's limit is 1 s.

| Commit | Run and seed | Load | Appends | Result |
|---|---|---|--:|---|
| `d5c2164f` | `tls` 71, with 18 faults | 33 to 119 | 328,765 | Passed: median 64 ms, heal 0.98 s, backlog 1.6 s |
| | `growth.py main` 71: 15 faults, 2 lanes to 8 | 54 to 65 | 274,447 | Passed: median 50 ms, heal 0.85 s, backlog 1.1 s. It caught all 26 forgeries. |
| | `real_bucket.py` 71: versitygw, TLS, 17 faults, two restores | 109 to 142 | 377,035 | **Late:** median 82 ms. Heal 0.97 s. |
| | `overload` 71 | 58 to 62 | 76,358 | **Late:** median 157 ms |
| | `weights` 71, with a slow disk alone | 69 to 168 | 531,497 | **Late:** median 83 ms, heal 1.09 s. No weight rose. |
| | `weights` 71, with a starved node too | 107 to 156 | 512,651 | **Late:** median 125 ms, heal 1.68 s. No weight rose. |
| | `churn.py weak` 3 | 36 to 65 | 6,961,742 | Passed. A weight rose in three tries of five. |
| | `churn.py roomy` 1 | 31 to 42 | 4,263,315 | Passed |
| | `churn.py small` 2 | 85 to 119 | 4,781,744 | Passed. Appends resumed 3 s after a flood filled the disks and the power was cut. |
| | `kafka_clients` 1 | 32 to 42 | 71,572 | Passed |
| | `growth.py kafka_clients` 40, with outages: 2 lanes to 8, and a restore | 96 to 129 | 137,075 | Passed |
| | `crowd` 71, with outages | 107 to 156 | 95,516 | Passed |
| | `growth.py raises` 71* | 89 to 154 | 61,572 | Passed |
| | `expiries` 71 | 64 to 86 | 46,047 | Passed |
| | `growing_walk.py` 71 | 58 to 119 | 285 | Passed its 900 steps, and the restore |
| | `freeing.py` 2 71*, and the probes* | 44 to 59 | | Passed |
| | `erasure_under_faults.py` 71 | 107 to 148 | | Passed. Marks were in 147 files before, and in none after. |
| | `ledger_under_faults.py` 72, `kafka_under_faults.py` 71 | 33 to 108 | 13,597 | Passed |
| | `full_splits_load.py` 71, by size | 119 to 142 | 3,184 | Passed |
| | `cuts_load.py` 171, BUG-3587's and BUG-4762's scripts, `test_base_offsets.py` | 92 to 168 | | Passed |
| `b6cdf5be` | `churn.py small` 4* | 58 to 68 | | **Unhealthy** a minute after a wipe (BUG-4800). Its record was not judged. |
| `da8becd1` | `applications` 71, with 17 faults and no forgeries | 63 to 80 | 410,226 | **Late:** heal 1.005 s. Median 62 ms, a member's takeover 3.5 s. |
| | `kafka_clients` 1*, with outages | 62 to 84 | 157,588 | Passed |
| | BUG-3634's and BUG-4760's scripts | 63 to 76 | | Passed |
| | BUG-4800's script | 69 to 80 | | The bug shows. On 0.6.0 it showed in one run of two. |
| `432c7414` | `crowd` 72 | 40 to 47 | 113,213 | Passed |

**The misses look like no regression.** One short run of three faults with 16 lanes had a median of 127 ms and a heal of 1.36 s on 0.6.0, and 52 ms and 0.93 s on `d5c2164f` straight afterwards, at loads of 35 to 53. That is one pair.
`overload` missed its median in [the last audit](520-the-last-audit-of-0.5.0.md) too. Floods or the death of every node fill 19 of its 22 seconds, and the check does not leave those out. We changed no check or limit.

**`kafka_clients` now has a verdict.** Each group got every record, with the seeds that failed before: 1 in [649](649-breaking-the-fixes-of-offsets-and-groups.md), and 40 in 520. That does not show what those runs met.

## The promises

Numbers after *lines* are those of [the list](../testing/audit/PROMISES.md), which gains lines 287 to 310. A line that is named nowhere here was not judged.

| The brief | Verdict |
|---|---|
| An acknowledged append survives the crash of all replicas but one | Held, in `tls`, `growth.py main` and `real_bucket.py`. No run looked for it on every replica's disk. |
| One order of a shard in a region; atomic appends in all shards or none, in one order | Held, in those and in `overload` and `weights` |
| No entry before anything that its writer had seen | Held, in the same, within one reader |
| Retries never duplicate, and old heads are fenced | Held, in the same and in `kafka_clients` and `crowd` |
| A crashed client's appends resolve within 2 s | Held: 0.26 s at worst in those three |
| Regions go on in a split, with no round trip to another | Held: no wait was over 0.37 s in those three. The median was **late** in four runs, as above. |
| Remote entries appear within 5 s of a heal | Held for backlogs of thousands: 2.3 s at worst in those three |
| Tens of millions to catch up; 3 million appends a second; a hot spot of 800,000 | Not judged. BUG-1121 is open. |
| A fault costs time, and never a right answer or saved data | Held in every run that was judged |
| An old or empty disk catches up before it answers | Held, in `roll_back_disks` and `kill_every_node` |

| [The manual](../docs/PROMISES.md) | Verdict | Runs |
|---|---|---|
| 1. Durable | Held | Those three; power cuts that undo unsynced writes in `churn.py`, `crowd` and `kafka_clients` |
| 2 to 5. One order, atomic, causal, fresh | Held | Those three, `overload`, `weights` |
| 6. Once | Held. Retries from beyond the window were not judged. | The same, `ledger_under_faults.py` |
| 7. Dead clients block nobody | Held | Those three |
| 8. Splits cost only staleness | Held, but for the median | Those three, `full_splits_load.py`, `cuts_load.py` |
| 9. Healing | Held in those three, and **late** in `weights` and, by 5 ms, in `applications`. 30 million was not judged. | |
| 10. Kept: retention, trims, erasure | Held | `churn.py`, `expiries`, `freeing.py`, `erasure_under_faults.py` |
| 11. Guarded | Held | Those three, `raises`, `ledger_under_faults.py` |
| 12. One topic | Held | Those three, `raises`, `growing_walk.py`, `crowd` |
| 13. Exact starts | Held | Those three, `growing_walk.py`, `freeing.py` |
| 14. Processed once | Held | `applications`, `crowd`, `raises`, `kafka_clients`, and BUG-3634's and BUG-4760's scripts |
| 15, 16. Snapshots and state machines | Held | `applications`, `full_splits_load.py` |
| 17. Backed up | Held. A bucket that loses objects was not judged. | `real_bucket.py`, `kafka_clients`, `growing_walk.py`, `freeing.py` |
| A wiped node is repaired with no operator (line 52) | **Broken** on small disks (BUG-4800), and held elsewhere | `churn.py small` |
| A late node gains weight (line 289) | **Broken** as worded. Nothing was lost as lanes moved. | `churn.py weak`, `weights` |
| Adding lanes changes nothing (lines 287, 288) | Held | `growth.py`, `growing_walk.py` |
| Kafka's producers, offsets and groups (lines 146 to 158, 300 to 303) | Held, as far as the list says, with librdkafka alone | `kafka_clients`, `kafka_under_faults.py` |
| Tokens and TLS (lines 123 to 125, 128) | Held, as far as the probes go | The probes, `tls` |
| Upgrades, overrules, retired and new regions, drains with retention, hostile tokens, thin links, Java and Go, Kafka's frameworks, the chart | Not judged | |

**Weights.** The manual says that a weight rises after three seconds of lateness. `churn.py weak` slowed one node's syncs by 8 ms, and by one more each second. Weights rose at 20, 26 and 29 ms, `status` said so, lanes left, and a restart reset one.
In two tries the node reached 39 ms with no weight, and `status` showed it leading lanes. One had a single seat, and both seemed to hold the hot shard. The code does not time a node with one seat, and counts an eighth of the busiest node's lateness. We infer that those are the causes. The manual mentions neither.
The scenario `weights` adds only 7 ms, which never stood out on this machine. So it has yet to test what it is named for.

## The last changes

| Change | What was tried | Result |
|---|---|---|
| Compaction is left to retention, and indexes are written in parts | 15 kills and power cuts in `churn.py`, each as an index appeared. In 13 it had no directory yet. Small disks, a flood and wipes. | No loss, and nothing went before its age. BUG-4800. |
| Hot readers catch up | Two tails of a shard with 18,000 entries a second paused for 3 s and 10 s, again and again, with a cache of 4 MiB | All tails agreed. Most catch-ups took under a second, and the worst 5.9 s, among faults. The rate is far below BUG-4541's. |
| Kafka's readers reopen when configs change | Six changes of codec under running consumers, among faults | Each record came once, at its offset. The codec on the wire was not looked at. |
| BUG-4762, BUG-4763 | Their authors' tests, on a release build | Passed. We wrote no new ones. |
| Detours | `cuts_load.py`, and a link that drops large packets | Passed. Neither aims at BUG-4764's case. |
| The engine's thread | A node shared a core with three busy loops, five times | Its engine took a thread within a second and gave it back within about one. No answer was wrong. |

Two starts failed for our own mistakes, a missing Python package and a missing variable, before any cluster ran.
