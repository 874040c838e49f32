# Room for control records, and for the smallest region

2027-01-10. Status: in use. Code: [`disk_quota.rs`](../crates/protocol/src/context/disk_quota.rs). It extends [journal 23](23-room-for-the-others.md).
Repeat with `cargo test --workspace --test sim -- --include-ignored full`.

## The problem

Four open bugs began with a full disk. Groups stopped ([3744](bug-3744-a-full-region-gives-a-kafka-group-nothing.md)), and a trim could not log its floor ([483](bug-483-a-full-disk-cannot-hear-from-a-region.md)).
A heal did not fit ([3741](bug-3741-older-entries-left-no-room-for-a-heal.md)), and a deletion never arrived ([3853](bug-3853-a-full-region-does-not-obey-a-remote-deletion.md)).
The plan was to keep room for control records, ship them ahead of data, and work out every share from the region with least room. We guessed that this would end all four. It ended one, and narrowed two.

## Control records

A *control record* is an append to a group's log or to the index of some snapshots. It may go a sixteenth of the reserve further than copies do, and exceed a split's share by that and an eighth of the share. Then it is refused like any other.
Acks say which of the three states a member is in.

A lane sees no names. The ids of `_kafka.groups` and of snapshots show what they are, but those of native groups do not.

| Option | Outcome |
|---|---|
| Any small guarded append counts | A ledger's own appends are just those, and would use the room up. |
| The client says so | Any token could take the room. |
| **A bit in the count of shards that lanes are told** | No new message. A group from 0.6.0 is marked when a member next joins. |

The first version allowed only the eighth of the share. A disk with no spare room has no share in a split, so it had no room for control records just when it needed that.

## Shares

**With no retention.** That was tried once, and undone for two reasons.
- *Repairs counted as backlog* ([BUG-3746](bug-3746-a-repair-in-a-split-refused-appends.md)). The count is now of what the streams' ends have grown by, which no repair adds to.
- *A restart renewed the share.* The stored baseline was not enough, since it leaves out a segment: regions took 29 to 44 entries where about 16 fit. A process that starts in a split now counts the backlog that it finds.

**With less room elsewhere.** Pongs carry each node's room for each lane.

| Option | Outcome |
|---|---|
| Always take the least room, in bytes | One full region would stop appends in all, even if another program had filled its disks. |
| The same, only while that region is cut off | The same outage if it was full when it failed. And growing the disks in a split would no longer let appends go on. |
| **Its ratio to the node's own room, only while it is cut off, and at least an eighth** | Like regions behave as before. The ratio seldom changes, so it is cheap to store. |

The first two were not built. The eighth is a judgment, not a measurement: it bounds what the smallest region can cost the others.

**The cost.** With no retention, a split now stops appends at a quarter of the free space, with three regions. Before, it went on until the disks were full, and then needed larger ones.

## A deletion does not go ahead of the backlog

Say that east copies topic A to topic B, and deletes A. Far is full, and has A but not B. If far obeys early and east is then destroyed, both are gone. That is what K7 forbids, and a retention that is shipped ahead has no such danger, since it frees only what every region has admitted.

So far must hold A and B at once, or east must never write what far has no room for, which is the first option above. BUG-3853 stays open. Two designs would narrow it, and neither is built:
- Far obeys early once a third region has admitted the deletion. B is then in two regions, as it would have been.
- Far learns of the deletion early, and copies A's part of the backlog as tombstones. It must then admit all of that at once, with the deletion. This helps whenever the other topics' part fits in half of the reserve.

## Stored and expanded bytes

| Count | Measure | Outcome |
|---|---|---|
| The reserve, a quota, copies and their headroom | Stored, as the store is given them | A bundle that is larger than its records stops copies sooner, and compaction then compresses it. |
| An append, against the share and the largest size | Before compression | It errs towards refusing. |
| What `retain_bytes` frees, as room for a backlog | Was expanded, against stored | [BUG-4436](bug-4436-a-share-counted-compressed-entries-as-room.md) |
| A split's backlog | The lesser of its size in bundles and its files' | A region may need more room for a moment than the sender did, until it has compacted. |
