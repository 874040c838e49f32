# The balancer learned each machine's speed, and moved replicas early

2027-01-01. Status: succeeded by [98](98-the-range-map-is-what-disks-report.md) and [99](99-slow-nodes-are-set-aside-and-probed.md).
Repeat with `sennit bench testing/workloads/capped.toml`, with `testing/compare/machines/capped`.

**The problem.** On 48 [separate machines](460-the-figures-of-0.2.md#scale) at 3 million a second, append p99 was 1.7 s. The three
replicas of the hottest lane moved 1.8 times the median machine's bytes, and some machines had a third of the others'
bandwidth. The balancer knew of the first and not of the second, and could cure neither: in 80 s it finished about six of
the 24 moves that each region needed. A replica stayed until its successor had all the history, four lanes at a time, and
history is rationed to 10 MB/s just when a node is in trouble.

## Let a replica go at once

A move need not wait. The node that leaves keeps its history, and a learner already asks former members for what the
others cannot give. So every record is still on three disks.

| One run each, on 48 servers | Append p99 | Longest append |
|---|---|---|
| A move waits for the history (`d6ddff3`) | 1,688 ms | 11 s |
| A draft in which no move for balance waits | 430 ms | 2.7 s |

**It has a price.** The newcomer becomes a gateway before it has a connection to the other region. In
`testing/workloads/hot-spot.toml` on one machine, three runs each:

| | Remote p99 |
|---|---|
| Every move waits (`d6ddff3`) | 224 to 332 ms, and in a later trial 257 to 397 |
| None does (`49d640b`) | 676 to 729 ms |
| **Only a late node's are hurried** (`31f77b6`), in that later trial | 363 to 397 ms |

A drain always waits, since the disk may then be taken away.

A move is also hurried for a late head: with four members the hottest lane's head once filled its link, and p99 went to 2.4 s.

Random seeds never hurry a move: their loads are too light for any node to be judged. Two scripts do, and one wipes both
whole replicas afterwards. We also ran 20,000 seeds once with *every* move hurried. That came to 583 early departures, and
none failed.

## Find the slow ones

Heads time their followers, and the controller looks for the fewest nodes that account for the long times. That works
whether a machine is short of disk, network or cores. The separate machines were too noisy to tune on, so we gave six nodes
[capped links](../testing/compare/machines/capped), one at half speed, and ran flat out. Equal shares give 435,000 a second, and the
links allow about 775,000. Each row adds to the one above, and other work was running.

| | Thousands a second | What was still wrong |
|---|---|---|
| `d6ddff3` | 304, 372, 476, 487 | Healthy followers were dropped, and chance moved the lanes. |
| Late if late with *all* partners (`49d640b`) | 580, 627 | The same, with better luck. |
| [No more false failovers](67-slow-is-not-dead.md) | 434, 437 | Nothing moved: the slow node answered quickly, and was slow only to send. |
| Head and follower judged apart | 440, 482, 483 | It lost its heads and no more, since one light partner always got through. |
| Late with the median partner | 472, 480, 512 | In an overload someone is always latest. Five nodes were marked down in turn, and each move cost a history. |
| Each verdict doubles the wait for the next; sending and receiving are weighed apart | 476, 485, 570 | The slow node's own later verdicts waited too. |
| **A node once judged needs no new verdict; the fewest that explain the delays** (`8e013b0`) | 577, 579, 647 | |

**What it costs.** Overloaded and all alike, six nodes took 690,000 a second where their links allow 870,000: the node at the
limit looks just like a slow one, and a head that is taken from it unbalances the rest. With links of half that speed, where
copying history matters more, they took 70% of what three would predict. Flat out on twelve separate machines, new against old
was 4.1 to 5.4 million against 4.3 to 5.8, which is no difference that we could see. The gain is for a cluster with
a bad machine or a hot lane, and room elsewhere.

## A move that was made twice

The new balancer wrote more at 2 million a second on one disk, and p99 seemed worse. Its log showed why. A move's gain is
set by the busiest node that it touches, which is usually the one relieved, so every taker gave the same gain and the first
was chosen. Fifteen seconds later that node passed the lane on, and the whole history was copied again, in mid-run. Now the
least busy takes it (`5e3f3a5`).

| Six runs each, in turn, on a noisy machine | Append p50 | Append p99 | Written for each payload byte |
|---|---|---|---|
| Before the new balancer (`d6ddff3`) | 6.2 to 10.9 ms | 44, 55, 63, 99, 205, 227 ms | 3.42 to 3.44 |
| Now | 5.3 to 9.0 ms | 44, 67, 84, 109, 352, 606 ms | 3.41 to 3.45, where it had been 3.48 |

The second copy is gone. **Whether the tail is as good as it was, these runs cannot say:** each won three pairs, and the worst
runs were the new one's, as was a warm-up with 1.6 s. On another machine's disk, at 1.5 and 1.8 million, the new won three of
four pairs, with 15 to 36 ms against 17 to 32.

Behind the capped links, this and [the even allowance](67-slow-is-not-dead.md) changed no rate that we could see: 538 to 583
thousand against 544 to 603 with one slow link, and 531 and 687 against 483 and 686 with none. With the slow link, single
appends' p99 was 2.0 to 3.0 s against 1.2 to 2.0, and atomic ones' 0.6 to 0.9 against 0.7 to 0.9.

## What it does not cure

The hottest lane is as much as one whole server's share. Moving it helps only if some node can be emptied for it, it gets a
learner for minutes, and a learner is never moved, or it might never become whole. These machines' speeds changed faster
than that. So in ten minutes each region still had spells in which one lane fell seconds behind.
