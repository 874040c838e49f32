# BUG-623: A replica with a slow clock finished an old trim

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed.** A replica whose clock was a minute slow finished a trim that had begun a minute before. It passed a group that another region had created since, in a split.

**The cause.** The fix of [BUG-600](bug-600-brief-replicas-never-trimmed.md) judged a record's age by the client's clock alone.

**The fix.** The trim already gathers the nodes' reports. It now gives up if all of their clocks are more than two timeouts past the record.

**The test.** `a_replica_whose_clock_is_behind_finishes_no_trim_that_began_long_ago`, and mutant 823.

**The cost.** None.

**Review.** An independent review only read the fix, and found nothing.
