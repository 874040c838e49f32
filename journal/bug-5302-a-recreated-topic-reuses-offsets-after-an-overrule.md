# BUG-5302: a recreated topic reuses offsets after an overrule

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After an overrule, a recreated topic reuses the deleted one's offsets.

**How to avoid it.** Give the new topic another name.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`reviewed/a_recreated_topic_reuses_an_overruled_lanes_offsets.py`](../testing/reproductions/reviewed/a_recreated_topic_reuses_an_overruled_lanes_offsets.py), listed as `open`.
