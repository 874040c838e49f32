# Numberings of offsets

2027-01-10. Status: built. Code: [`wire/src/offset_numberings.rs`](../crates/wire/src/offset_numberings.rs).

## The problem

An offset is a count, and three things give a count to a second entry: an overrule, a restore, and another region's order. Release 0.6.0 left a hole in Kafka's offsets at an overrule, and did nothing about the others ([BUG-4000](bug-4000-a-stored-offset-named-another-record.md)).
The hole's place had to be counted from records that can be trimmed, damaged or lost, so it moved ([BUG-3903](bug-3903-an-overrules-hole-cannot-always-be-placed.md)).

The invariant is now N4: an offset never names two entries. Each of the three begins a new numbering, and an offset of another is refused. Kafka's port says `POLICY_VIOLATION`, since most clients answer "out of range" by skipping to the end.

## Where a numbering begins

| Option | Why, or why not |
|---|---|
| Add up the incarnation, the overrules and 64 for each restore | Two restores from one backup get the same sum. A merged topic's sum of all lanes' overrules changes when a lane splits. |
| A clock alone, in 63 bits | It needs no memory, but passes 2^53, where a JavaScript number rounds an offset to another. A shard that keeps more entries than the clock counts between two overrules would also collide. |
| A random start | It does not rise, and collides by chance. |
| **Stored steps, and a clock for restores** | Chosen. What a cluster knows of is passed exactly, and only what a backup cannot know rests on the clock. |

The map stores a numbering for each lane, and an overrule sets it one step above the highest of any lane. A merged order takes that highest, so a raise changes nothing, and nor will a new lane that copies its parent's.
The manifests carry the numberings. A restore passes them by 64 steps, for overrules and deletions that came after the backup, and adds 2^13 for each millisecond since 2026. A region that is added later takes that term from the others' routes.

The lane's field is the one in which 0.6.0 counted overrules, in units of its holes. So an overrule before the upgrade is finalized is stored too.

A region adds its origin × 2^39. Whether a topic does so from the start is a flag in its definition, since users hold the offsets of older topics.

## Clusters that 0.6.0 overruled or restored

Nothing that can be kept is renumbered. A restored one keeps every offset, and the SDK's offsets stay in an overruled one too. Kafka's partitions on an overruled lane begin at the width of all their holes, so each record since the last overrule keeps its offset.
Earlier offsets are refused, since serving them is what took the hole. A merged topic takes the holes of all lanes. Going by its own lanes would have changed its offsets at a raise, and going by its first shards could have served a lost record's offset.

## Smaller choices

- **Offset 0 is the beginning everywhere.** Programs seek to 0, and a consumer there has had nothing that it could skip.
- **A deleted topic's offset is still out of range,** as in Kafka, until the first overrule or restore. After that the sum cannot tell it from an earlier numbering's, so it is refused.
- **An offset beyond the end is out of range,** up to 2^35 beyond it. In a restored cluster it is refused, since it may be a later restore's.
- **A fetch at an old offset is told to try again for ten seconds.** A running member hears of its rebalance only at its next heartbeat, and Java's consumer throws on an error that it does not know.
- **The epoch lane's overrule renumbers every lane.** It may admit other regions' entries again in another order. Release 0.6.0 passed over that.

## Cost

Consumers that store their own offsets stop after an overrule or a restore, even at intact records, and must seek by time. A program that expects a new topic to begin at 0 in its second region must ask for the first offset.
No request was added, and one was deleted.
