# 263: The audit of 0.5

**The question.** Much of the server and client changed after 0.4.0. Do [the promises](../docs/PROMISES.md) still hold under faults? The auditor wrote none of Sennit.

**The answer.** No run found a lost entry or a wrong answer. One found [a hang](bug-1860-a-member-never-joined-a-new-group.md), which is fixed. The times are not shown to hold.

## What ran

Two runs at a time shared eight cores with other people's builds, at load averages of 45 to 110 on 32 cores, and once 178. Data was on a real disk. Programs had `opt-level = 1`, but for `hostile_tokens`, which `testing/audit/run` built.
Scenarios had `--rate 50 --excuse-slow-nodes`. A run marked † used a second recorder, which is not in this repository. Its power cuts undo unsynced writes.

| Commit | Run | Acknowledged | Result |
|---|---|--:|---|
| `2923b44` | `chaos`†, seed 21: 10 faults | 99,782 | Held. |
| `2923b44` | `storm`†, seed 22: 6 storms of overlapping faults | 49,047 | Held. |
| `2923b44` | `restores`, with six restores | 121,126 | Held. **Late:** heal 2.1 s, median append 200 ms. |
| `2923b44` | `applications` | | Held for 5 of 17 faults. **It then ended,** unhealthy a minute after every node was killed: appends went on, but links fell silent and `status` reached no node. **Late:** heal 6.4 s, backlog 12.4 s, an append that timed out in a failover, median append 750 ms. We suspect the starved proxy, and did not confirm it. |
| `2923b44` | `rival_counts`, twice | | The first failed by our new check's mistake: a read by key gives all of its shards' entries, as documented. The second held. |
| `2923b44` | The probes, `retirement`, `lost_regions`, `late_retries`, the test of offsets | | Held. |
| `0e0a0c0` | `applications`, all 17 faults | 96,155 | Held. **Late:** heal 2.4 s, local wait in a split 2.2 s, wait beside a dead client 2.1 s, takeover 5.4 s, median append 300 ms. One forgery crashed. Once it was mended, all 32 were caught, though five of those checks were late already. |
| `0e0a0c0` | `retirement`, `overrule_empty_disks`, `overrule_old_disks`, `bucket_repairs` | | Held. |
| `0e0a0c0` | `split_operations`† | | **Broken by BUG-460,** which is known. The other 19 kinds of request worked. |
| `0e0a0c0` | `hostile_tokens` | | The harness's hand-made handshake was refused, since it named the wrong region. |
| `c7a90be` | `hostile_tokens` | 39,126 | Held. **Late:** median append 115 ms. |
| `c7a90be` | `chaos`†, seed 21 | 127,130 | No promise was broken, but two named writers crashed on the documented error for a new name that a region has yet to answer for. The recorder now opens such a name again. |
| `c7a90be` | The probes, the test of offsets | | Held. |
| `c7a90be` | `restores`, cut to three restores | | **It did not begin:** BUG-1860. |
| `c7a90be` | The same, while we traced that bug | 63,343 | Held. **Late:** heal 3.0 s, backlog 5.6 s, local wait 1.03 s, median append 163 ms. |

**Not run:** seeds 1 to 3, whose faults `applications` has; `tls`, `catch_up`, `overload`, `moves`, `isolation`, `bucket`, `bucket_losses`; every scenario of retention, links or names; `new_region`, `many_writers`, `missing_nodes`; `--upgraded`; and any Kafka client.

## Each promise

| Promise | Result |
|---|---|
| 1 to 6: durability, order, atomicity, causality, freshness, retries | Held. |
| 7: dead clients and fences | Fences held, and orphans ended in 1.3 s. **Late** once, by 0.1 s, for another client. |
| 8: splits | Appends, reads and failovers went on, but **late**. **Broken** by BUG-460. A writer's new name waits 1 s in a split, which the promise does not list. A new group waits 1 s in a split, and 10 s if another region's disks are full. |
| 9: healing | **Late.** The large backlog is untested. |
| 10: retention and trims | Trims held. Retention by age or size is untested. |
| 11 to 13: guards, topics, starts | Held. |
| 14: groups | Order, home and once-only held. A takeover was **late**. Forced moves, and what `status` says of them, are untested. |
| 15 to 17: snapshots, state machines, the bucket | Held. No bucket was on S3. |
| Offsets and runs | Held. Barriers, and offsets after a restore, are untested. |
| The brief's throughput | Untested. |

## How the harness changed

Groups used to run in every region, and share their shards. Dropping the checks of that would have been laxer, so those groups now ask for it, and new ones take the defaults beside them.
The causal group must always commit the first entry that is left in the working region's order. That one rule covers order, skips and repeats across every change of home.
The second recorder got the same check. `retirement` drains a region under load.
Only the Rust SDK has offsets, so their check is a test in `crates/cli/tests/processes/offsets.rs`. Neither it nor `retirement` has been seen to fail on a planted bug.

## Again, at c2fd835c

This is after all of the day's fixes but BUG-1887 and the narrowing of BUG-1905. The load average was about 75. No run found a loss or a wrong answer.

| Run | Result |
|---|---|
| `chaos` seed 21, the probes, `retirement`, `rival_counts`, and offsets among faults | Held |
| `storm` seed 22 | Every promise held. The harness called it unclean, because a state machine warned on stderr that a full disk kept it from saving a snapshot. |
| `restores`, with three restores | A heal took 1.5 s. |
| `applications` | Seven checks of time were late. In a one-way split, local appends waited up to 4 s, and two atomic ones timed out. The region's appends already took 1.3 s just before, and the balancer then moved 13 lanes at once. We suspect the processors, but did not show it. |

2,500 new seeds on 08fb52e7 had one failure, which was BUG-1825.
5,000 more on c2fd835c had no loss or wrong answer, and one delay: in seed 82000921 a heal took over 1 s as a node crashed. That looks like BUG-1502, but was not traced.
