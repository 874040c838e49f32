# BUG-3588: some one-way cuts took too long to get round

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** While a link inside a region is cut, a stall of all its other links for half a second can hold appends for over 2 s. That, or a shortage of CPU, can make a heal take as long. No test shows it reliably.

**How to avoid it.** Mend the link that `status` names.

**How it showed.** `cuts/every_link_in_turn.py` ran eight debug nodes, their proxies and the load on three cores of a busy machine. Nothing was lost or repeated, and every dead client's last entry was read within 0.7 s.

| Cuts | Within every time | A gateway's request failed | A local append and its read took over 2 s | The first remote entry took over 1 s |
|---|--:|--:|--:|--:|
| 10, both ways | 10 | 0 | 0 | 0 |
| 20, one way | 13 | 3 | 2 | 4 |

A second run of twelve of those cuts, with six of the seven that had failed, met every time.

**Cause of the failed requests, from reading.** A client took any bytes for a sign of life. So one whose requests were lost kept its connection while routes or updates still came, which could outlast a gateway's timeout.

**Fix.** A node that has listened to a client for 1.5 s in vain adds `Unheard` to whatever it next sends. The client then gives the connection up, unless a ping is answered within 2.5 s.
The client could not decide that alone, since a node that is holding it back reads none of its pings. No request failed in the 60 cuts since, but nor did one in 30 more without the fix.

**What is left.** Three more runs of all 30 cuts also timed the script's own proxies, which carry every link of the region in one thread:

| Run | The proxies' longest stall | Misses of promise 8 | Of promise 9 |
|---|--:|--:|--:|
| Before the fix, beside a build | 0.54 s | 1 | 2 |
| After it, alone on three cores | 0.45 s | 0 | 0 |
| After it, without Python's garbage collector, beside a build and two tests | 0.12 s | 0 | 4, of up to 1.8 s |

The stalls are that collector's. The first run's misses were in the cuts that had stalls of over 0.5 s, which is longer than `failure_timeout`. So the script had added a second fault.
Why the region then needs 2 s is not traced. Nor are the last run's late heals. All of its heals were slower, and one of the four was in a cut of both directions.

**Tests.** `a_connection_that_is_cut_one_way_is_given_up_though_news_still_comes` and `a_node_that_has_news_for_a_silent_client_says_that_it_hears_nothing`, which failed without the fix.
That script shows the rest, in some runs. One seed in sixteen times lasting cuts too.

**The simulator does not show it.** A script cut each of a five-node region's 20 links one way, and 0.2, 1 or 3 s later held up every link for 0.55 s. Its atomic and keyed appends all ended within 0.65 s of the stall's start.
So the cause probably lies in what the simulator lacks, such as sockets or a shortage of CPU. The script was not kept.
