# BUG-5205: an untagged entry is invisible to guards

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An entry that has a key but not that tag is invisible to guards and to a state machine's updates, so they pass on a stale balance.

**How to avoid it.** Tag every entry of a guarded key.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/an_untagged_entry_lets_an_update_overdraw.py`](../testing/reproductions/sdk/an_untagged_entry_lets_an_update_overdraw.py), listed as `open`.
