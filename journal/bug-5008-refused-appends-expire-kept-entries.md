# BUG-5008: refused appends expire kept entries

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of plain use, guarded appends that all conflicted made 1,000 entries expire under `retain_bytes`, though nothing was appended after them.

**Cause.** A refusal is logged as a change. One tally counted all of a record's changes, in case they held an atomic entry's decision, and every tally counted the header of a record that had only refusals.

**Fix.** Changes count in no tally, and a record with no chunk counts for nothing. The store cannot tell a decision from a refusal, and each atomic entry still counts in its shards' copies.
Sizes that are already listed count as they did. Nothing but the horizon by size is affected.

**Cost.** Refusals take disk beyond `retain_bytes` until compaction drops them.

**Test.** `a_records_changes_count_for_nothing`.
