# Placement has a budget, and weights are only for a few weak nodes

2027-01-10. Status: in use. Code: `control/placement/{budget,burst,weights}.rs`.

[950](950-why-placement-never-rested.md) has the problem and the method. The goal was under one move a minute in a region under steady load, with p99 no worse.
**Moves fell about tenfold, to 0.6 to 1.9 a minute in the first ten minutes.** That includes the budget's savings, after which it allows 0.8. No longer run was made, and none on separate machines.

## With weights, and without

The design without weights is `P_WEIGHTS=0` in the commit "placement: try a budget of moves, and no weights, on uneven machines". Each cell is moves a minute, and append p99 in ms.

| Case and seed | Weights, as in 0.7.0 | No weights | Now |
|---|--:|--:|--:|
| Lasting, 1 | 0; 260 | 0; **26,510** | 0; 260 |
| Lasting, 2 | 1.5; 185 | 0; 315 | 1.0; 190 |
| Shifting, 1 | 10.7; **30,000** | 1.2; 2,805 | 1.9; 2,025 |
| Shifting, 2 | 13.7; **25,670** | 1.1; 5,440 | 0.7; 5,115 |
| Shifting, 3 | 7.8; 3,985 | 0.1; 630 | 0.6; 610 |
| Shifting, 4 | 14.2; **26,825** | 1.6; 9,090 | 1.5; 10,660 |
| A burst of three times the load, 1 | 3.0; 9,825 | | 0; 9,825 |
| The same, 2 | 2.0; 9,255 | | 0; 9,360 |
| A split of 20 s and its heal | 17.3; 295 | | 18.3; 340 |

Shifting runs count 600 s at a cost of 350, and the heal 90 s at 300. The others count 120 s at 450. In the shifting runs the old weights ended on all nine nodes, and 6,022 appends timed out. Now none does. The old design ran through the trial's switches.

**Each design loses badly in one case,** so neither could simply be deleted. Weights stay for a few weak nodes, and the region does without them once many are. What served a region full of weights is deleted: the second search, which gave held nodes load, and the rule for loads that had failed elsewhere.

On real processes, nine debug nodes took 20,000 appends a second, with uneven shards. In spells of 20 to 120 s, a third of them were stopped for 40 to 70% of every 40 ms. The two clusters ran at once on the same four cores, for 240 s, and neither had a violation.

| One run each | Moves a minute | Nodes that gained weight | Set aside | Append p99, ms | Local delivery p99 |
|---|--:|--:|--:|--:|--:|
| Before | 8.8 | 6 | 2 | 237 | 606 |
| Now | 1.0 | 1 | 0 | **270** | **659** |

**So there p99 was 9 to 14% worse.** The cores were shared and busy, so one run does not settle it. But it is likely where following the weak nodes has room to work, as it had in the first seed below.

## The design

- **A budget.** A region earns a move for load or heads every 75 s. It can save one node's share for evenness, and two more for relieving a late node or using an idle one. A new process brings its own share.
  A move off a held node costs two, and the move back is free. The leader tells every node what is spent, so that the next leader goes on from there. No weight rises while nothing could move.
- **Weights are dropped while speeds shift,** which is once over a quarter of the nodes, and over two, have been late in ten minutes. A node that is late for 150 s, or [gained weight by ejection](bug-5404-a-throttled-disk-is-given-lanes-again-and-again.md), is the exception.
- **A burst moves nothing,** and does not enter the seats' figures. After a minute it is the load. The burst drained no sooner for that, in 33 to 35 s either way.

## What failed

These count 300 s of shifting speeds at a cost of 350, with no rule for bursts. The trials are the commits "placement: try …".

| Design | Seed 1 | Seed 2 |
|---|--:|--:|
| 0.7.0 | 6.8; **330** | 13.6; 25,760 |
| No weights | 0.4; 1,980 | 0.8; 515 |
| A budget alone, which each leader began afresh | 4.6; 2,860 | 12.6; 30,000 |
| Weights for a quarter at most, and no budget | 3.8; 25,995 | 5.0; 28,525 |
| The same, with a budget that outlives the leader | 2.6; 25,135 | 1.6; 30,000 |
| And a late node takes the weight of the calmest | 2.0; 820 | 2.6; 29,150 |
| That budget, and weights dropped while speeds shift | 2.8; 2,245 | 0.6; 1,420 |
| And without the two deleted rules | 3.0; 1,755 | 1.0; 1,005 |

- We expected a budget to be enough. It leaked through new leaders, and through allowances for nodes that had only fallen silent. And a budget that runs out leaves the region crowded, which is the worst state to stop in.
- We expected a cap on heavy nodes to bound the crowding. It was the worst design, since a crowded node that turned weak had no relief at all.
- In seed 1 the old design followed the weak nodes well for five minutes, and beat every other. Over ten minutes, the same seed collapsed.

## What it costs

- While speeds shift, a new straggler keeps its load for 150 s, unless it is slow enough to be set aside. So does a lasting one whose weight was dropped.
- Once the savings are spent, a node that lost its lanes and kept its process is refilled at one move in 75 s.
- A hot spot that raises the intake by 30% waits a minute for its first move, and so does a node that is added meanwhile.

Placement chooses only where lanes go, so raises, trims, erasures, restores, overrules and quotas do not see it. Added lanes are placed outside the budget, and a new region has its own. Nothing that a dead region or a full disk needs waits for it.

## What stands in the way

- **The heal is no better.** Of its 55 moves, 34 were repairs, and the rest mostly refilled those nodes. In a trace, each repair was for a node that the catch-up kept so busy that it was taken for silent. The simulator's costly bytes exaggerate that, but [930](930-where-a-heal-waits.md) saw it on separate machines too. It is the failure detector's to mend.
- A leader that is paused loses its lanes, and the next takes it for a new process. So each such change can add one share.
- Ejection has its own bounds, which are a quarter of the region and the holds.

## Tests

`rest.rs` in the simulator bounds the moves under shifting speeds, shifting loads with changing leaders, and a burst. Each has a planted bug, and all were seen to fail with those planted together.
