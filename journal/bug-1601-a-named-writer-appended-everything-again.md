# BUG-1601: a named writer appended everything again

2027-01-08. Severity: critical. Status: **fixed**.

**How it showed.** The documented recipe appended two invoices. Run with a new token it made them four, and in another region six. A restore did the same. There was no error.

**Cause.** A lane knows only what one token appended under a name, in its region, since the last restore. It took a name that it did not know for a new one.

**Fix.** [A name has an owner](227-a-writers-name-has-an-owner.md), which all regions and backups know of. `was_committed` gives any other an error in place of a no, until it calls `take_over_writer`.

**Tests.** `testing/sim/tests/sim/named_writers.rs`, `a_writer_with_a_new_token_is_not_told_to_append_again`, and planted bugs 1601.

**Limits.** They are [with the promises](../docs/PROMISES.md#named-writers).
