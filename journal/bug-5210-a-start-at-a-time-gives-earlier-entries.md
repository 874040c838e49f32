# BUG-5210: a start at a time gives earlier entries

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A reader or group that starts at a coming time, or at a time before a heal, gets earlier entries.

**How to avoid it.** Check each entry's time.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`sdk/a_start_at_a_coming_time_gives_earlier_entries.py`](../testing/reproductions/sdk/a_start_at_a_coming_time_gives_earlier_entries.py), listed as `open`.
