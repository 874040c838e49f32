# BUG-3155: a read from `oldest` had holes after its first entry

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Just after its start, a read from `oldest` can lack expired entries that follow some which it gave. That can be so while another region is in reach but lacks entries that have expired here, as with a full disk or in a long catch-up. It can also be so in a region that was just restored or added, or between two topics.

**How to avoid it.** Read from a time that is within the retention. That fails if any entry is missing.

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

**What is left.** The prefix is given up after five checks in a row that free nothing, and for a backlog of over 64 admissions. Otherwise a region could fill up with entries that it keeps behind its own, while the region that lacks those waits for room.
That deadlock is from reading, and was not staged. `open_bug_nor_has_it_any_while_a_region_answers_but_admits_nothing` shows the holes. Giving up only when disks are short would narrow them, but the epoch lane does not know that of every node.
Topics with different retentions have no common horizon, and a region that was restored or added has another region's trims.

**Cost.** A horizon in each record that trims, in store format 7, and one more round trip for a reader that is overtaken. A read from `oldest` may leave out expired entries that a late lane still has.
A split keeps a round trip's worth of remote entries more. If a region stops admitting, its entries expire elsewhere up to five round trips later.

**Test.** `a_read_from_the_oldest_entry_has_no_holes_while_one_lane_is_late_to_expire`, and the `nor_has_it_any_…` after it. Two mutants. Without the prefix, the scripts of a split failed under all five schedules that were tried, and that of a dying head under three.
The case by size was never seen to fail. The audit's `expiries.py` allows no hole after a reader's first entry, so it can fail by what is left. It has not been run with the prefix.
