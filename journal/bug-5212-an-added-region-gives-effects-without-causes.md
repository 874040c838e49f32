# BUG-5212: an added region gives effects without causes

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** In an added region, a group or consumer from `oldest`, or a failed reader's bookmark, gets effects whose causes are missing.

**How to avoid it.** Start such groups in an older region.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`growth/a_group_in_an_added_region_gets_an_effect_without_its_cause.py`](../testing/reproductions/growth/a_group_in_an_added_region_gets_an_effect_without_its_cause.py), listed as `open`.
