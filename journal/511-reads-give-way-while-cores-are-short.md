# Reads give way while cores are short

2027-01-08. Status: **not kept**. Commit 66d79379 has the code.

**The problem.** On two cores, one token's flood left another 75% of its appends ([BUG-384](bug-384-small-requests-take-unbounded-time.md)). Limits low enough to prevent that would refuse `many-polls`, on a machine with cores to spare.

| Signal for tightening them | Why not, or why |
|---|---|
| None: always low | See above. |
| How late the engine's ticks are | It also rises with the length of a round, on a busy node that is healthy. Not built. |
| **The engine's wait for a core, from the kernel's `schedstat`** | It is the harm itself. It costs two reads of a small file every 250 ms, and exists only on Linux. |

While that wait was over a tenth of the time, a read cost up to nine times more, both at the socket and in lookups. A token paid that only while another appended.

| Share of its appends that the other token kept, one run of 4 s each | Polls | Reads, reconnecting | Reads, awaited |
|---|--:|--:|--:|
| A quiet machine, before | 80% | 87% | |
| With the surcharge at the socket only, and [510](510-what-a-poll-costs.md)'s changes | 86% | 63% | 77% |
| A heavily loaded machine, before | 77% | 72% | 55% |
| With all of it | 66% | 32% | 75% |
| The same, in two later runs | 91% | 76 to 91% | 101% |

So no gain was shown. One suspect for the scatter is that segments roll 20 s after the start, inside one of the script's windows. That was not checked.

**Why it was removed.** The signal does not say that reads cause the shortage. On the loaded machine the surcharge was at its limit before any flood began. That held a token to 2,200 requests and 140 MB a second on each node.
An honest consumer with its own token could then fall behind its producer for good. Another try should first ask how much of the engine's time the token takes.
