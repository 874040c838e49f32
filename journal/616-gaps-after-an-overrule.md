# 616: Gaps after an overrule

2027-01-10. Status: in use. Code: [`lane/head/lost_copies.rs`](../crates/protocol/src/lane/head/lost_copies.rs) and [`state/shared_entries.rs`](../crates/protocol/src/state/shared_entries.rs).

## The problem

An overruled lane can lose its copy of an atomic entry that other lanes keep ([BUG-4060](bug-4060-an-overrule-left-half-an-atomic-entry.md)). If a plain entry is lost, the history is shorter. If half of one is, it is wrong.

## The options

| Option | Verdict |
|---|---|
| Copy the entry back from the other lane | Best for users, and not built. The lane would have to stay shut while it read every other lane's history, and enter their epochs in order. Its tags would be lost all the same. |
| Tell only readers whose bookmark is older than the overrule | A replay from the beginning, another region and a restore would all get the wrong history in silence. |
| A gap on every shard of the lane, at each overrule | The first design. Every replay would fail for ever, and every group whose log is on the lane would have to be deleted, even after an overrule that lost nothing. |
| Decide by the commits that other lanes follow (C10) | It costs no bytes, but any cause counts, so nearly every overrule would mark every shard. |
| **A gap on each shard that another lane says it shared an entry with** | In use. Marking every shard is the fallback, when a lane cannot say. |

## How it works

A record with entries on several lanes lists the other lanes' shards, with its newest such stamp. Each lane keeps the last few thousand, and puts those of a lane in its inventories while that lane is being overruled. An overruled head already listens for a second before it opens.
The gap is the one that an accepted loss uses, so readers, groups, shipping and restores needed nothing new. It counts as one entry, so offsets on both sides of it can be found.

The lane cannot stamp the gap in an epoch that it has yet to enter, and a reader that starts at the lost entry's stamp would miss a lower one. So it writes one at once, and another in the record that enters that epoch.
Holding the lane shut until then would save the second, but would add a wait on other lanes.

A participant learns of a lost decision by `AbortInDoubt`. That was first a field of `Abort`, marked as new in format 8. Steps of agreement are encoded with no version, so the field was dropped on the way, and the script for it failed.

The lists alone marked shards after overrules that lost nothing ([BUG-4147](bug-4147-an-overrule-that-loses-nothing-leaves-a-gap.md)). So each report also has the commits that its lane follows, and the lists count only if one of those is missing.
That test was too coarse by itself, but it is exact when nothing is lost, which is where the lists are wrong.

## The cost

A record of atomic entries grows by a few bytes for each distinct shard of another lane, and each replica updates a map for each. [662](662-a-record-summarizes-its-entries.md#the-list-of-shared-shards) puts that at about 0.04 cores at 3M appends a second.
One stamp stands for a whole record, so a shard can be marked for an entry that it kept, if a lost one was in the same record of the other lane.

## What is left

If a lane cannot say, the epoch lane lists the topics ([BUG-4150](bug-4150-an-overrule-marked-only-known-topics.md)). One that both have lost gets no gap. A loss by `admin exclude` of a lane's only intact disk is no overrule, and leaves none either.
