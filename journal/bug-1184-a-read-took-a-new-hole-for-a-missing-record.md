# BUG-1184: a read took a new hole for a missing record

2027-01-02. Severity: low. Status: fixed. It was in no release.

**How it showed.** In a review of [BUG-366](bug-366-a-small-full-disk-never-resumes.md), a store answered that it lacked a record which it had just moved to a pack.

**The cause.** The read was planned before the move, and ran after the hole was punched. It was planned again only if its whole file had gone.

**The fix.** A read that fails is planned again if a hole has been punched since it was planned.

**The test.** `a_read_that_finds_a_hole_follows_its_records_to_their_pack`, which failed before the fix. Mutant 1384.

**The cost.** None.

**Review.** An independent review read a whole topic from a real node while it punched holes, in several runs, and got every entry. It did not establish that a read met a new hole.
