# The relay stays, even among equally busy heads

2027-01-10. Status: built, timed and reverted, so [89](89-replicas-share-the-sending.md) stands. Code: commit 44aee808.

## The problem

Above 8 MiB a second a head sends each record to one follower, which passes it on. With one lane for each node, every lane is above that at full load.
In a prototype at 3 million appends a second, the extra hop cost 3 to 4 ms of append p99.

## The options

The plan was "no relay on fast links". But with three replicas, a node that heads L and follows F sends 2L with no relays, and L + F/2 with them.
Under an even load F is 2L, so it sends the same, and each pair carries the same, whatever the links' speed. A relay gains only where the load is uneven.

| Option | |
|---|---|
| Raise the threshold, as the prototype did | A hot shard on a slow card loses up to half its rate. |
| Measure the link | A head receives no large messages in its own lane, and a meter counts a busy engine's delay as the link's. |
| Relay unless the node follows about twice what it heads | With loads of 1, 0.57 and 0, the second node stops relaying, and sends 1.64 where the busiest sent 1.29. |
| Have each ack carry its sender's load | It also covers lanes that the head is not in. It lengthens the most frequent message, and was not built. |
| **Relay only if some follower heads under two thirds as much** | The worst case is 1, 0.67 and 0.67, where the busiest node sends 2 in place of 1.67. |

The figures are counted, and not measured. A node sees the load of only the lanes that it is in. So in a region with more nodes than replicas it may take a follower for idle, and relays as before.
A hot shard is also relayed as before, even on links that could do without.
The last option was built, with a script that counts relayed records with three busy lanes and with two.

## What it gained

Three regions of three nodes ran on one 32-core VM, with three lanes, on tmpfs, for 4 s a run, in turn. The other speed work was in both programs.

| | Cores at 2 million | Append p99, ms | Cores at 3 million | Append p99, ms |
|---|---|---|---|---|
| The relay as before | 9.87, 10.13 | 11.6, 12.6 | 15.2, 16.3, 15.6 | 30, fell behind, 240 |
| No relay among equal heads | 10.53, 10.42 | 12.2, 12.2 | 15.5, 14.8, 16.3 | 53, 28, fell behind |

An earlier series, which changed this and [the threads' priority](652-background-threads-give-way.md) together, went the other way: 10.39 and 10.29 cores with p99 13.2 and 12.4 became 9.99 and 9.97 with 11.7 and 11.6.
It was reverted on those figures. A last series, at 2.5 million, then showed a small trade:

| | Cores | Append p99, ms | Local delivery p50, ms |
|---|---|---|---|
| The relay as before | 13.46, 13.37, 13.45 | 15.7, 15.2, 14.8 | 23, 22, 22 |
| No relay among equal heads | 13.89, 13.71, 13.55 | 15.4, 14.8, 14.7 | 21, 20, 19 |

That is 0.3 ms of p99 and 2 ms of local delivery, for 2% more CPU. Near full load CPU is what is short, so the relay stays.

**The wrong guess** was that the prototype's 3 to 4 ms would carry over. Its sends made no copy. Here the head copies each record to two sockets in turn, which may cost what the hop saves. That was not traced.
Try it again with sends that make no copy, or on separate machines, where a hop takes milliseconds.
