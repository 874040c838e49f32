# BUG-3155: a read from `oldest` had holes after its first entry

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** The audit found it, and the manual then called it a limit.

**Cause.** Retention's horizon is a place in the region's order, but each stream gets there at its own moment. A reader began each stream where that stream began.

**Fix.** A lane logs the horizon that its trims and cutoffs go by. A reader whose shards have lost entries begins beyond the furthest such horizon on its lanes, and asks again if it is overtaken before its first entry.
All that it so passes has expired here, and every region has admitted it.

An independent test of that fix still had holes in 68 of 97 reads, with two regions writing one shard. The horizon by age paired the lanes' last reported epoch with the newest admissions, and so was no place in the order. Each lane now reports both together. While a lane is down, remote entries therefore stop expiring, as local ones do.
**That was not enough:** the script still had holes in 43 of 92 reads, though the simulator's test passed.

The real run gave the cause. The command line had no holes, and nor had Python with a topic that it had looked up. The script read the topic that `create_topic` returned, whose count of shards was not yet settled, and so read every lane.
Three readers in four took their admissions from a lane with no entries. Its trims were 30 epochs ahead, and logged no horizon, since they dropped no entry. The reader passed the remote entries that they had placed, and not the local ones between those.
A trim that drops admissions now logs its horizon too.

Two races went with it. The replica that was asked for the horizon could be behind the one that told of the trim, so the reader now asks both. And the reader forgot that it had been overtaken if its pages came before that answer.

A reader that has passed no remote entry and met no cutoff no longer skips to the horizon. Stamps are then the order, so it begins just after the last entry that its shards have lost.

Two simpler ways would have hidden entries that must be kept. A copy's first record may show another region's trim, and not this one's. And a lane without shards of a topic takes that topic's cutoff to be the region's.

**In a split.** A region keeps what another has yet to admit, and recovery reads that from `oldest`, so a reader may not pass it. But retention dropped the remote entries among those, which had arrived in the last round trip.
It now takes a prefix of the region's order: see [`prefix.rs`](../crates/protocol/src/region/epoch/prefix.rs). The limit is the one that T9's checks already commit, so it needs no new state, and a new head has it.

**While a region is behind** (2027-01-10). The prefix was at first given up after five checks in a row that freed nothing, and for a backlog of over 64 admissions, for fear of a deadlock between full regions.
Both exceptions are gone, and the prefix is exact for any backlog: see [620](620-retention-takes-only-a-prefix.md). A region that is still copying its history after it joined no longer makes holes elsewhere either.

**In a region that was added or restored,** the trims are other regions', and no prefix of its own order. A read from `oldest` now fails there rather than leave a hole, and the new start `remains` gives what is left: see [621](621-oldest-fails-rather-than-leave-a-hole.md).
Topics with different retentions have no common horizon. That is no bug, since each is whole.

**Cost.** A horizon in each record that trims, in store format 7, and one more round trip for a reader that is overtaken. A read from `oldest` may leave out expired entries that a late lane still has.
A region keeps remote entries for as long as another is behind.

**Test.** `a_read_from_the_oldest_entry_has_no_holes_while_one_lane_is_late_to_expire`, and the `nor_has_it_any_…` after it. Two mutants. Without the prefix, the scripts of a split failed under all five schedules that were tried, and that of a dying head under three.
The case by size was never seen to fail. The audit's `expiries.py` allows no hole after a reader's first entry. It has not been run with the prefix.
The two tests whose names end in `fails_rather_than_leave_a_hole` failed before that part's fix. The test that a region which admits nothing does not stop its own entries expiring elsewhere asserted the cause, and is deleted.
