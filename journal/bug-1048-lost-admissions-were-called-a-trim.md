# After a restore, lost admissions were called a trim

2027-01-02. Severity: medium (a wrong error). Status: fixed. It was never released.

**How it showed.** A cluster was restored from a region that had [gap records](bug-550-a-loss-that-was-never-shipped-blocks-shipping.md). In their origin, readers of a third region's entries were told that retention had dropped them, though there was none.
They got no place to go on from. A group's log that fails so counts as expired, which a trim passes.

**The cause.** The SDK took the admission that stands for lost ones for the one that stands for trimmed ones.

**The fix.** That admission names the loss, and the reader fails as damaged, as it did in the origin before the restore.

**The test.** `gap_records_hide_no_atomic_entry_and_no_cause_and_are_never_called_a_trim`, with mutant 1248.

**The cost.** A few more bytes in a gap record. An SDK of 0.3.0 that meets that admission now fails on it as malformed, and no longer takes it for a true one.
