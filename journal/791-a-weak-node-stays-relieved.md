# A weak node stays relieved, and how many lanes it needs

2027-01-10. Status: in use. Code: `control/placement/{weights,balance,load}.rs`.

## The problem

[Weights](725-weights.md) first ran on [separate machines](790-the-full-load-on-unequal-machines.md) whose hosts withheld 0.7 of their four cores on average, and up to 2.4. We logged what the controller read in each second.
Weights found the starved machines. But three things made each episode longer, or began it again.

| What the log showed | The change |
|---|---|
| A node with a weight of 1.8 came back empty from being set aside, and its first seat was the hottest lane's. A weight says only that a node is *at least* so weak. | While its weight is held, or it is late, a node takes no load. It is also the last choice as a recruit or a new head. |
| Another was set aside before it had any weight. With no load it passed its probes, got five seats in 1.1 s, and was late by 70 ms. | Being set aside doubles the weight of a node that waits for a core. Four such nodes' ticks ran 11 to 28 ms late, and those of one whose disk had paused ran 1 ms late. |
| From a node's first late second to its first move took 5.5 to 8 s. | The wait of 2 s for a lasting imbalance is dropped when a weight rises. |

With no exception, the first rule wastes machines. In one run six nodes were overloaded, at 20 to 45 ms, while a held one had recovered and idled at 12. None of the six was late, since they were the median.
So a second search lets a held node relieve one that is late, or 1.5 times as slow as itself and 5 ms more. On 27 servers a site, that handed light seats to nodes at the greatest weight, since some node is late in every second.
Each was then set aside again: seven times in 50 s. So such a node takes nothing. These two rules have only unit tests, and the second has not run on separate machines.

## What it gains

**On the machines, we could not tell.** Two runs each way had an append p99 of 774 and 157 ms before, and 297 and 224 after, with the first and third changes. Hosts' noise is larger than the difference. Each pattern has a script that fails without its change.

In the simulator, two regions of six nodes each have one node at half speed. These are remote p99s in the first 10 s, the next 20 and the last 25, before the exception was added.

| Lanes, and CPU for a KiB | Before | After |
|---|---|---|
| 12, 200 µs | 4.6 s, 2.8 s, 210 ms | 2.4 s, 200 ms, 200 ms |
| 6, 200 µs | 5.1 s, 5.4 s, 1.1 s | 3.9 s, 1.6 s, **9.1 s** |
| 6, 185 µs | 3.8 s, 4.4 s, 190 ms | |

**The second row is worse.** With six lanes the new code came to rest, under 220 ms, at 180, 190, 195 and 205 µs, and not at 200 or 210. With twelve it did at 200 and 210, and not at 220.
At the edge, weights spread to most nodes, and the outcome is chance. That remains: no placement helps a region that has no room.

## One lane for each node, or two

These had nine servers a site and 1 million a second. They are p99s in ms, of all versions, in the order run. The bar separates two sets of machines.

| Lanes | Append | Remote | Servers' cores |
|---|---|---|--:|
| 9 | 1,237, 750, 457 \| 297, 774, 224, 157 | 7,209, 5,931, 3,473 \| 3,834, 3,342, 2,228, 946 | 18.6–19.4 |
| 18 | 260 \| 158, 153 | 2,621 \| 2,687, 1,212 | 21.5–22.8 |

Two lanes were better in most runs, for 15% more CPU and a fifth more packets. A hot spot's p99 was 232 ms beside 385.

But on 27 servers a site at 2 million, one run of 27 lanes had p99s of 261 and 1,712 ms. Two longer runs of 54 had 330 and 1,909, and 367 and 4,293, on 11% more CPU. Skewed lanes differ in size, so a large region has small seats to move anyway.

**The default stays at one.** Lanes can be added while a cluster runs, and can never be removed. A light or even region would pay for the second lane for ever.

## Not built

- The epoch lane's seats are idle, so they stay on a weak node until it is set aside. That adds its 20 to 40 ms to each admission.
- When a third of a region is weak, the median rises, and a node at three times the best can keep a weight of 1 for 20 s. The lower quartile would find it, and would spread weights further in a full region.
