# A failed node's load fell on one survivor

2027-01-01. Status: its spread of partners is in use, and [98](98-the-range-map-is-what-disks-report.md) succeeds its rebuilds. Code: `crates/protocol/src/control/placement/balance.rs`.
Repeat with `sennit bench testing/workloads/failover.toml`, on several machines.

**The problem.** On six [separate machines](460-the-figures-of-0.2.md#scale) at 800,000 a second, a killed node's lanes were led again at
once. Then, for half a minute, waits grew to 16 s. One machine had never shown it, since there bytes are free. The
machines' counters showed one survivor sending 240 MB/s, all that it could, while the node that had come back sat idle.

| Cause | Now |
|---|---|
| Replicas were dealt out at a fixed stride. Six nodes were really two groups of three, so two survivors took everything. | The stride varies from round to round. Among 12 nodes, each has eight partners or more, where it had two. |
| History was rationed by whoever received it, and three learners drew on one sender. | A sender has a ration too, and both shrink while appends suffer. |
| A node that was away for 4 s had all but 4 s of the history. Its stand-ins went on copying all of it, and then it waited its turn to be given lanes. | It takes over from any stand-in that is still learning. |
| While four lanes were copying, no head could move, though moving a head copies nothing. | Heads move regardless. |
| A node that had some history was recruited however busy it was. One ended with all 25 lanes. | Not if it is overloaded. |
| A new leader's load figures crept up from zero, just when it had lanes to place. | The first figure is taken whole. |

In the 25 s after the hottest head was killed, one run each:

| | Append p99 | Longest local wait |
|---|---|---|
| Before (`d050b9f`) | 3,637 ms | 11.7 s |
| With all but the fourth and sixth | 139 ms | 0.7 s |

We did not measure the changes apart. **The price** is that a drain under load is slower, and that with more partners,
three machines lost at once are likelier to be all of some lane's replicas.

## Why more servers gave less

We had three guesses: the design, the benchmark's window, or the slowest machine. So we ran the same six machines flat
out as two regions of three, and as one of six.

| | Millions a second | What each machine sent |
|---|---|---|
| The first three | 0.90 to 1.02 | 195 to 225 MB/s |
| The other three | 1.75 | 380 MB/s |
| All six | 1.79 to 1.95 | 195 to 220 MB/s |

All six ran at the pace of the slower three. It was not the window: twice as much gave no more, and half gave 15% less.
Nor was it the atomic appends, since without them the rate was 2.0 million. Twelve and 24 machines could not be had.

**Not built then,** but [later](65-machines-differ.md): a balancer that learns each machine's speed from which member a crowded lane waits for. These machines'
speeds changed within a minute, and moving a replica under load took about as long, so we could not have told whether it
helped or only churned.

## Wrong guesses

Healthy runs had spikes of 100 to 250 ms every few seconds. They stayed with the data in memory, so it was not the disk.
The deciding thread never stood still for 50 ms, and TCP had no timeouts. With Cubic in place of BBR, p99 was 61 and 78 ms
against 78 to 164, and the spikes were still there. One coincided with a datagram that took 149 ms between the same site's
machines. We do not know about the others.
