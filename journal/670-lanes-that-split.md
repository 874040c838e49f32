# Lanes that split: birth, the fence, and what waits

2027-01-10. Status: built. Code: [`region/epoch/splits.rs`](../crates/protocol/src/region/epoch/splits.rs), [`control/placement/growth.rs`](../crates/protocol/src/control/placement/growth.rs), [`server/lanes.rs`](../crates/protocol/src/server/lanes.rs).

## The problem

The count of lanes was fixed at founding. Users paid for lanes that they might never need, or were stuck with too few. [646](646-one-interface-for-the-layout.md) lists what a split must change.
This entry is about the regions' part: how a lane comes to exist, and when its shards move.

## Decisions

| Question | Choice | Not taken, and why |
|---|---|---|
| Which lane splits? | The largest, by linear hashing. The cluster's size is one number that only rises, and each region's splits are a set that only grows. | The busiest lane, or a stored list of parents. That was written first, and cuts 3 into 9 evenly. But two operators, or a deciding region that dies, can give lane 5 two meanings, and nothing could mend that. |
| How do nodes learn of a lane? | From the map. Other regions learn the count from the routes in their pongs. | A list in the cluster file, which needs a restart of every node. |
| When does a lane count? | Only once a split names it. Until then it is placed and idle, at epoch 1. | From its placing. A lane that could not open, for want of a node, would then stop admissions, retention and uploads. |
| How is it born? | It skips the admissions that no lane keeps, at its first clock update. That also mends BUG-3787. | A first record with the region's clock. It would need a second path for a lane that falls behind before its fence. |
| How do regions say that they are ready? | In pongs, and nothing rests on it. A region that reads a split whose lanes it lacks admits nothing beyond it, places them, and goes on. | An entry in the catalogue. A region that is added later needs the other path anyway. |
| How does a lane learn of a split? | With the clock update that brings the fence, so its state is always exact for its own clock. | From the node's layout, which has only what is committed, and so is behind the draft that enters the fence. |
| Offsets' numberings | A shard keeps that of its founding lane. An overrule of a child renumbers the whole family. | A copy for each child, which must not count twice, and must follow an overrule of the parent. |
| A split beyond a restore's cut | It is dropped. The lanes stay, and the regions split again by themselves. | Keeping it, which has lanes know of a fence that they have not entered. |

**The price of linear hashing.** Lanes are even only at the founding count times a power of two. Between those, some have twice the shards of others: 3 grown to 9 has three lanes of a sixth and six of a twelfth. And a hot lane cannot be singled out.

## A grown cluster costs what a founded one does

Six nodes took 60,000 appends a second for 8 s, three times each in turn. That was a test build on four shared cores, so it shows no difference only to within a few percent, and says nothing of the peak.

| 12 lanes | Servers' cores | Append p99, ms |
|---|---|---|
| Founded so | 2.47 to 2.66 | 17.8 to 23.9 |
| Grown from 3 (`grown_lanes`) | 2.47 to 2.63 | 15.8 to 23.0 |

Later, 3 lanes grown to 6 peaked 8 and 11% below 6 that were founded so. **We suspected the tails, and a profile did not bear that out.** A tail of all a parent's present shards does name them one by one, where a founded lane's asks for all.
But at 150,000 a second in two regions of six nodes, the subscriptions' own code had 0.6% of the servers' samples, against 0.4%. With the cache shrunk to 64 KiB, the disks' readers had 6.4% in both. Those were single profiles on four saturated cores.
The gap is still untraced. A grown cluster keeps its founding stagger, so look next at the load of the busiest node.

## What was not obvious

- **An unread split is no danger to "epochs without entries".** Retention and joining pass over remote epochs that no lane has an entry in, and would miss a lane that they do not know. But the split is itself an entry of the epoch lane, in the very first epoch that the new lane can use.
- **A backup can lack a new lane's manifest and be whole.** A region uploads nothing until every lane in its layout has a manifest (O8). So the manifest is needed exactly if the epoch lane's objects reach the split.
- **A region that is added later may never see the split's entry,** which retention takes. It takes a split from another region's routes, but only once its own copy of the epoch lane has passed that epoch. So a split of a lost history is not believed.
- **Subscriptions take the latest admissions from any lane.** A child's skip would have been passed on as "there were none".
- **A node with a dead neighbour can still place a lane.** The first placing asks every node whether it has the lane. That is needless for a lane that no split names, since it cannot have had an entry.

## Wrong guesses

**That a child's records from before its split need no care, since they have no entries.** "Admitted" had always meant "every region has had it whole". So a copy leapt over those records, and their origin trimmed them, and a range was then lost for good and `status` never healthy. Two of the first 200 seeds with splits found it. Now neither happens until the split's own epoch is admitted.

**That a lane which has opened may be split into.** It may have gone down since, and would then stop the region's epochs. Now it must be serving, and `status` names one that is not.

**That the simulator's fault model needed no change.** It left a keeper only for the lanes of the layout, so two seeds wiped every disk of a lane that was placed and not yet split into. Such a lane then waits for an overrule like any other, though it never had an entry. The model now counts it from its placing.

## Doubts

`regain_splits` matters only when the map alone has the split, which `a_split_that_only_the_map_has_is_taken_back` tests.

A node that commits a split, and dies before any other hears of it, may return after the epoch lane was overruled without that split. It then tells clients of a split that never happened, until it finds that it has diverged.
