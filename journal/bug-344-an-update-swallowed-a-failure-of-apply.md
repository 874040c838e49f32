# BUG-344: `update` swallowed an exception from `apply`

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** `apply` raised KeyboardInterrupt halfway through a transfer. `update` returned a stamp, and the state was half applied.

**The cause.** After its append, an update read to the end and ignored every error, so as not to deny an entry that was in the log. It did the same while it settled an unknown outcome.

**The fix.** A failed read is still left for the next call, since the state is whole. A failure of the application's functions is returned, as `StateError::AfterAppend`, with the stamp if that is known.
It counts as unknown, so promise 16 holds. Python raises the original exception, with a note from 3.11 on.

**The tests.** `an_update_whose_own_entry_fails_in_apply_says_so_and_does_not_deny_the_entry` and `test_an_update_raises_what_apply_raises_for_its_own_entry`. Each failed before the fix. Mutant 544.

**The cost.** A new variant. In Python, an exception from `apply` no longer means that nothing was appended.

**Review.** An independent review ran the reproduction again, which was clean, and saw mutant 544 caught.
