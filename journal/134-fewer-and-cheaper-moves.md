# A slightly late node gets less work, and moves are made together

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It corrects [99](99-slow-nodes-are-set-aside-and-probed.md). |
| Code | `Handicap` and `Balance::improve` in the controller; `request_nearby` and `take_over` in shipping |
| Repeat | `testing/workloads/machines.toml` at `--rate 1500000`, on [three sites of eight servers](460-the-figures-of-0.2.md#scale) |

## The problem

At half of Kestrel's load on 24 four-core VMs, **0.3 was worse than 0.2**: remote entries fell 20 s behind, where 0.2 kept up. We had believed that a move was free, since it copies
no history. It is nearly free for appends, but other regions admit nothing until the new members have joined in, and then they catch up only a quarter faster than real time.

And there were many moves. The hosts withheld up to 1.5 cores from some machines, whose commits then took 30 ms where others took 10. Such a node was set aside, which made the next one late.
It passed its probes once it was idle, and got its lanes back one at a time, four to the second. One region moved lanes 52 times for balance in 80 s.

## Options

Each row is one run of 25 s. The first two share one set of machines, and the rest another. Runs of one design differ by about a third.

| | Head changes | Append p99 (ms) | Remote p50 (ms) | Remote p99 (ms) |
|---|--:|--:|--:|--:|
| Set aside every late node, and move one lane at a time | 44 | 190 | 3,670 | 20,316 |
| Version 0.2 | 1 | 95 | 414 | 3,473 |
| Version 0.2, on the second set | 0 | 73 | 332 | 1,647 |
| Set aside every late node, give it less on its return, and move lanes together | 21 | 137 | 1,270 | 3,883 |
| Do nothing about late nodes | 0 | 94 | 334 | 635 |
| **Give a late node less work, and set it aside only if it is very late** | 2 | 66 | 332 | 1,012 |
| The same, and catch up 70% faster than real time | 4 | 89 | 379 | 1,303 |

A late node's work now counts 1.4 times more with the balancer, and again every 8 s while it stays late. After four such steps it is set aside. One whose own disk is late, or whose
delay is three times the limit, is set aside at once, as before. A step is taken back after five minutes. A region has at most half as many steps as nodes. Without that limit, a
minute of overload left three nodes of eight with a third of a share each, and the other five could no longer take the load. This is the measure of capacity that 0.2 had and that 99 removed.

## What a move costs other regions

In the simulator, with 30 MB/s from each of two regions, five nodes were drained in turn. The longest remote delivery is 125 ms with no move.

| Longest remote delivery (ms) | Out of the region | Into it |
|---|--:|--:|
| Before | 288 to 699 | 307 to 452 |
| After | 282 to 385 (three of the five) | 284 to 298 (the same three) |

- **Out:** the new member lacked the one or two records that the other region wanted next. It sent the puller to a former member, which sent it back: two more round trips. It now fetches them from its peers.
- **In:** a new gateway began with the small window that is meant for a link that has just healed. It now begins with 4 MiB if the origin has been reachable all along.

One round trip is left, in which the other region learns of the move and pulls again. To remove it, the old member would have to hand its feed to the new one. That was not built.
