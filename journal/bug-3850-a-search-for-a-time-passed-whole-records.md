# BUG-3850: a search for a time passed whole records between two lost batches

2027-01-09. Severity: medium. Status: fixed.

It was in no release.

**How it showed.** An independent test of BUG-3704's fix damaged two batches of one partition, whose timestamps were out of order. A search gave offset 42 with no error, where 15 was right.

**Cause.** The search passed damage in growing steps. A step that landed in the second lost batch skipped the records between the two.

**Fix.** It tries every offset in turn.

**Cost.** Each search that crosses a loss makes a read for every lost offset, and other searches of the partition wait their turn. Nine searches that crossed about 100 lost offsets in all took 6 s on busy cores. So a search across hundreds may outlast a client's timeout.

**Test.** `upgrades/a_search_for_a_time_passes_whole_records.py`, in `testing/reproductions`.
