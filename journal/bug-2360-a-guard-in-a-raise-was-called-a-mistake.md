# BUG-2360: a guard in the middle of a raise was called a mistake

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** In [an audit](435-the-audit-of-raises-and-buckets.md), a program read a key to its end and appended under a guard. It got `KeyPartlyRead`, which told it to read the key, in place of the conflict that
the documents promise. Nothing was appended, but a loop that handles only conflicts ends there.

**Cause.** A client can learn the new count before its region has finished the raise. The bookmark then lacked shards of the key, and there was no raise yet to make it stale.

**Fix.** Such an append is not checked against the count until it has waited for the raise.

**Test.** `a_guard_from_a_keys_reader_is_stale_while_the_raise_is_under_way_too`.
