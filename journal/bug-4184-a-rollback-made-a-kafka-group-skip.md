# BUG-4184: a rollback made a Kafka group skip

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An overrule, or a restore, undid all of a Kafka group's commits on a partition. `OffsetFetch` then said "no commit", so by default the consumer skipped all that was waiting.

**Cause.** The fix of BUG-4020 finds a loss by the gap that it leaves, and these leave none.

**Fix.** They do begin a new numbering. A shard of groups is in doubt whenever its numbering is above the last that an operator has forgotten with `group forget-loss`. See [649](649-breaking-the-fixes-of-offsets-and-groups.md).

**Test.** Its script in [testing/reproductions](../testing/reproductions/list.txt), and the restores of `testing/stored/brokers.py`.
