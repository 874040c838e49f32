# 770: A poll's reads are spread over the nodes again

2027-01-10. Status: in use. It undoes the third change of [735](735-a-poll-takes-two-round-trips.md), which was dd601f94.

**The problem.** The p99 of `polls` rose from 21 ms to 28 with 735, and that of its appends from 12 to 15.

**The cause.** A poll read all three origins' streams at its lane's head, to save two packets. So the node that leads the busiest lane also made all of that lane's pages, on the thread that commits appends.

One program with a switch, on a quiet 32-core machine, in one run of 5 s each:

| A poll's remote streams are read | Server cores | Busiest thread | Append p99, ms | Poll p99 |
|---|--:|--:|--:|--:|
| At the head | 7.6 | 71% | 14.7 | 26.4 |
| **At each origin's gateway** | 8.2 | 54% | 12.3 | 20.2 |

Those agree with the five runs since 735, and the one before it. So the change saved 7% of the CPU, and cost a fifth of the wait. The simulator had shown no gain in time from it, only in packets.

**Not built:** to choose the head only for small polls. A client does not know a poll's size beforehand, and the gain would be under that 7%.
