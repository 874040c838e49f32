# Reads give way while cores are short

2027-01-08. Status: **in use**. Code: `node/src/shared/read_pace.rs`, `protocol/src/serve/allowance.rs`.

**The problem.** On two cores, one token's flood left another 75% of its appends ([BUG-384](bug-384-small-requests-take-unbounded-time.md)). Limits low enough to prevent that would refuse `many-polls`, on a machine with cores to spare.

| Signal for tightening them | Why not, or why |
|---|---|
| None: always low | See above. |
| How late the engine's ticks are | It also rises with the length of a round, on a busy node that is healthy. Not built. |
| **The engine's wait for a core, from the kernel's `schedstat`** | It is the harm itself. It costs two reads of a small file every 250 ms, and exists only on Linux. |

While that wait is over a tenth of the time, a read costs up to nine times more, both at the socket and in lookups. A token pays that only while another appends.

**The trade-off.** A node that is short of cores for any reason holds such a token to 2,200 requests and 280,000 lookups a second, which is about 250 polls. Appends then come before other tokens' polls. Subscriptions' chunks cost what they did.
