# BUG-5402: a compacted backlog fills the other region

2027-01-10. Severity: high. Status: fixed.

**How it showed.** An independent test of the core split two regions, and appended 509 MiB of text that compaction shrank to 26. At the heal the other region's disks of 256 MiB filled, and it refused its own appends for 4 s.

**Cause.** Packs are shipped expanded. Copies could take half of the reserve, where appends stop at its start, and they waited only with a bucket. A catch-up also paused compaction until the disk was nearly full.

**Fix.** Copies and repairs leave a margin of one segment and a second reserve. Within it they wait for any compaction that would halve a segment, which starts at once. They go on if compaction has nothing to gain, or after 3 s, since a head blames a follower after 4.

That was not enough. A region's share is of the room that older entries leave, and copies that awaited compaction counted as those, so its share shrank to a third of the margin. I first took that for an effect of the test's tiny disks,
and lightened the test's load, but it failed again at the next change. So that share now does not bind near the margin, while no region is cut off and compaction may yet make room. The share of the whole disk still does. The test has its first load again.

Seed 25150908 then showed that a tiny disk's own small writes can keep compaction busy without giving it headroom, so a few small records waited for over a second.
After a tenth of a second copies now trickle on, at a rate that would take a third of the margin in the whole wait.

**With other features.** See BUG-5401. An erasure's purge is compaction that always pays, and is not delayed.

**Cost.** A nearly full disk may delay remote entries by 3 s. The script's heal took 4.0 s on a busy machine, and 2.2 s against 2.4 on a quiet one.

**Tests.** `a_backlog_that_was_compacted_refuses_no_append_in_the_region_that_copies_it`, and `plain/a_compacted_backlog_fills_the_other_region.py`.
