# BUG-5301: offset 0 skips a recreated topic

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** In a recreated topic, offset 0, a commit of 0 and "the last 10" skip every record.

**How to avoid it.** Start from `earliest`.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`reviewed/offset_0_skips_a_recreated_topic.py`](../testing/reproductions/reviewed/offset_0_skips_a_recreated_topic.py), listed as `open`.
