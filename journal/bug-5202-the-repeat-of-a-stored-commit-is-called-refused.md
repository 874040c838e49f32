# BUG-5202: the repeat of a stored commit is called refused

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Over HTTP, the repeat of a group's commit can be answered `refused`, though its result is in the log.

**How to avoid it.** Take a repeat's refusal as an unknown outcome.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_repeat_of_a_stored_commit_is_called_refused.py`](../testing/reproductions/sdk/a_repeat_of_a_stored_commit_is_called_refused.py), listed as `open`.
