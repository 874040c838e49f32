# BUG-2000: the fixed interval made large regions on slow connections slower

2027-01-08. Severity: medium. Status: **fixed**.

**What happened.** In a simulation of three regions of eight nodes, with connections of 4 MB/s and clocks that disagree, append p99 was 17.5 ms and remote delivery's was 197 ms. They used to be within 15 and 150.

**How it showed.** It is a regression from [the fixed interval](270-one-interval-for-all-lanes.md). The long test of that model failed once the interval, the links and shipping had all been rebuilt. It was not bisected.

| One change at a time | Append p99, ms | Remote p99, ms |
|---|--:|--:|
| None | 17.5 | 197 |
| Each lane's messages by themselves; no shared fsync; eight connections for every flow; free CPU | 17.3 | 191 to 196 |
| No limit on a connection | 11.5 | 169 |
| Stripes of 4 KiB, not 16 | 11.3 | 166 |
| An interval of 2 ms | 11.5 | 158 |
| No interval | 15.3 | 412 |
| Clocks that agree | 17.3 | 448 |

**The cause** has two parts. An interval's record of a hot lane is about one stripe, so it crosses one connection, in 4 ms. And a remote entry waits for a start or a turn at about twelve hops, each time for the slowest lane.
The 448 ms was the simulator's own: its links for bulk took four round trips to widen, though a real node's have their connections from the start. With them, it was 199 ms.

**The fix** is [smaller stripes, and no schedule for a node whose commits overrun it](360-when-replication-overruns-the-turn.md). That gives 10.3 and 143 ms.

**The test** is `the_model_meets_its_latency_targets_with_no_failover`, with its limits unchanged.
