# BUG-5008: refused appends expire kept entries

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Appends that are refused count towards `retain_bytes`, so kept entries expire though nothing was appended.

**How to avoid it.** Keep what matters in a topic with a retention of its own.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`plain/refused_appends_expire_kept_entries.py`](../testing/reproductions/plain/refused_appends_expire_kept_entries.py), listed as `open`.
