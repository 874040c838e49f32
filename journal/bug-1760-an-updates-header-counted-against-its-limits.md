# BUG-1760: a state machine's header counted against the user's limits

2027-01-08. Severity: low (a wrong refusal). Status: **fixed**.

**How it showed.** It was found by looking for BUG-1606's faults in state machines. An entry that `append` took was too large for `update`.
An update with 64 headers was read back with 65, and so could not be a dead letter.

**The cause.** `sennit.update` was a header like any other.

**The fix.** Lists of headers leave it out, and the limit is applied to the size that the entry would have without it.
Its value now begins with `@`, so that updates which earlier releases stored still list theirs.
Commits now follow the same rule. They had a flat allowance of 160 bytes, which let in a result that was too large to be appended again.

**What was not at fault.** An update is only on its own topic's shards, so no copy outlives it. A snapshot is cut into chunks that fit the limit.
The newest snapshot does outlive the entries that went into it, which is its purpose.

**The tests.** `an_update_has_the_limits_of_an_append_and_its_entry_can_be_appended_again` and `a_result_has_exactly_the_limit_of_an_append`.
