# BUG-368: An HTTP member that had gone back got only empty batches

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** With slow disks, a member that read twice without a commit never got another entry.

**The cause.** Each HTTP read rewinds, and waits half a second. After one rewind, every later one closed the input again, so the fetch began anew.

**The fix.** A rewind closes the input only if there is uncommitted work. Otherwise the input is at the stored place already.

**The test.** `a_member_that_is_rewound_more_often_than_its_first_entry_takes_still_gets_it`, which failed before the fix. Mutant 568.

**The cost.** None.

**Review.** An independent review ran the reproduction again, which was clean, and saw mutant 568 caught. Two HTTP members that dropped batches and connections at random had each of 6,000 entries in one result.
