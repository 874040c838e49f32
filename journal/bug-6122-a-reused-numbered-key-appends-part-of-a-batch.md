# BUG-6122: a reused numbered key appends part of a batch

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** A review of the manual found it documented. A second batch under `KEY+17` was appended on the lanes that the first had not used, where a plain key gets 422.

**Cause.** A numbered key skipped the commit that binds it to its entries.

**Fix.** A JSON batch binds a numbered key as any other. Only the binary form skips that, for the Go and Java clients, whose counters never repeat. Binding on each lane would not do, since two batches may share none.

**With other features.** It is the binding that plain keys have. Do not repeat a numbered JSON batch from before the upgrade after a raise or growth, since its parts are now cut as of the binding.

**Cost.** One more commit, and one more key, for each such batch. A client of the binary form that reuses a number is still not told in every case.

**Test.** `another_batch_under_a_numbered_key_is_refused_whole`.
