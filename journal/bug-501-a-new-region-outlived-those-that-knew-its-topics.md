# BUG-501: a new region deleted a `forever` topic once the old regions were retired

2027-01-02. Severity: medium (lost data). Status: fixed. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** In a script, a new region had a ledger's entries but not yet its definition when the only old region was destroyed. Once that was retired, the new one gave the entries its own retention.

**The cause.** The fix of BUG-311 waited only for living regions. With none, it went on with what it had. Two new regions would also have taken each other's word.

**The fix.** The topics must come from a region that was there at the trim which the new one missed. If all of those are retired first, it suspends retention, and `status` says so.
The operator creates the topics again, and confirms with `sennit admin set`. That is committed, so a later head does not ask again.

**The tests.** `a_new_region_that_outlives_the_old_ones_before_it_has_their_topics_suspends_retention`, `two_new_regions_do_not_take_each_others_word_for_the_old_topics`, and mutant 701.

**The cost.** Disks fill until the operator acts. A region that joins after every older witness was retired can be suspended needlessly. Version 4 cannot record a suspension, so there the region
keeps everything until the upgrade is finalized, and `status` does not say why.

**Review.** An independent review showed that a region which was itself still catching up could count as a witness, and mended that: see [BUG-532](bug-532-a-new-region-trusted-one-that-lacked-the-topics.md).
