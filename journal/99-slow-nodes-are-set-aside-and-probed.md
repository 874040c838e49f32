# A slow node loses all its lanes, and probes decide when it returns

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It replaces the speeds of [65](65-machines-differ.md). |
| Code | `crates/protocol/src/control/health/slow.rs`, `load.rs` and `balance.rs` |
| Repeat | `cargo test -p sennit-sim --test balance`, and `sennit bench testing/workloads/sick-nodes.toml` |

## The problem

With 200 ms added to one node's syncs, 0.2's slowest append took 785 ms in each of 60 seconds. The node kept 10 of 17 lanes, because each move copied a
history, so the balancer only lowered its *speed* and shed a little. A node that was passed over was tried again on users' appends, at 0.5 s a time.
Moves are [free now](98-the-range-map-is-what-disks-report.md), so the speeds, their eight constants and the member that waited to leave are all gone.

## Finding it

| Signal | Why not, or why |
|---|---|
| Probe every node all the time | An idle cluster must write nothing. And a probe on its own connection does not wait in the queue that appends wait in. |
| The node's own fsync time | It misses a slow link. |
| The lowest commit delay of half a second | Built first. It ignores hiccups, but missed a disk whose syncs took anything from 0 to 30 ms. |
| **The delay that two thirds of the last half second's 50 ms moments exceeded** | Chosen. One slow fsync ends in one moment, so it still changes nothing. |

A node reports this for its own disk, and for each follower of the lanes that it leads. The controller finds the fewest nodes that account for the long delays, as 0.2 did.

An overloaded node looks the same as a sick one, and to take its lanes would overload the rest. So a node is left alone if most are late, or if it has a
quarter more work than the nodes that are on time. The balancer relieves that one. The first version got this wrong twice, and one hot shard lost three
heads in its first second. It took each node's work from the balancer's smoothed figures, in which a burst had yet to show. And it compared a head with its own followers,
which have the same lane. Work is now measured over the same half second, and a late link is compared with the median node, and only a late disk with the busiest. A healthy node that is the first to fill its link can still be mistaken.
It then passes its probes, and is back in 2 s.

Scripts for the targets (`testing/sim/tests/sim/history.rs`) found three more faults.

| Fault | Cause | Fix |
|---|---|---|
| Syncs of 200 ms were not found within 1 s | A busy disk then answers a head every 400 ms, and all of three moments had to be slow. | Two of three are enough. |
| When all disks slowed at once, one node was set aside | Some floor is the first to rise. | The usual delay goes by each node's latest delay too. |
| When all links were overloaded, a head was set aside for holding up its lane | Any follower that was `failure_timeout` behind was blamed. | If that is usual in the region, the lane must also have stopped. |

## Taking it back

A probe sends 128 KiB each way and waits for an fsync. The same probe goes to a healthy node, and the network and the disk are compared separately, or
a slow network would hide a slow disk. Suspects take turns, since their probes would otherwise queue behind each other.

At first a node had to pass every probe of its probation. On an 8-core VM that was short of CPU, healthy nodes then stayed out for over a minute. Now a failed probe
costs twice the time that a passed one gains, so a node returns if it passes over two thirds.

## Balancing by measurement

Version 0.2 worked out each member's sending from a formula. [Shared sending](89-replicas-share-the-sending.md) and readers that spread made that false, so each
member now reports its bytes, and the figure stays with its *seat* in the lane.

## The first node to fill is not a sick one

With skewed shards at twice the region's capacity, real runs changed heads 27 to 38 times, and the rate fell. Nodes fill one after another, so at every moment
one is the latest, and its work is no greater than its partners'. Taking its lanes filled the next.

Now a head says whether appends have queued for room in the last second. If half of the other nodes hold such lanes *without* the suspect, nobody has room for
its work. It is then left alone, unless its lane stands still for 2 s. So in an overloaded region a hung disk costs 2 s, and not 0.4.

| Simulated, six seeds: six nodes with 8 MB/s links, and 30 MB/s offered | Members blamed in a run | MB/s acknowledged, by the second |
|---|---|---|
| Before | 2 to 41 | 2 to 11 |
| A third of the lanes without the suspect must queue | 0 to 2 | 9 to 17 |
| **Half of the other nodes must hold such a lane** | 0 | 9 to 17 |

A wrong guess came first: giving a member five timeouts while it kept syncing. It did not stop the real runs' set-asides, and it slowed the finding of sick nodes.

The links were still a third idle. A client's window for a lane began at 1.5 MiB and stayed there while it was unused, so a burst queued for seconds in front of each head's
replication. The window is now also limited to what was lately acknowledged (RFC 7661). On one of those seeds the rate went from 10 MB/s to a steady 15.
