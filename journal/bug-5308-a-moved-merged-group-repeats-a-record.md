# BUG-5308: a moved merged group repeats a record

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of Kafka's groups, a member committed between two records of one atomic entry in a merged topic. In another region its successor got the first again, with no refusal.

**Cause.** No bookmark lies inside an entry, so the commit got the one before it, and nothing noted that.

**Fix.** It is stored as a bound (BUG-5303), so another region refuses the consumer unless its group accepts repeats. To be exact would take a count of records beside the bookmark, which a raise would make wrong.

**Cost.** Such a move, or such a commit followed by an overrule or a restore, needs an operator, even with `client.id`.

**Test.** `test_a_commit_inside_an_atomic_entry_of_a_merged_topic_would_repeat_only_that_entry`.
