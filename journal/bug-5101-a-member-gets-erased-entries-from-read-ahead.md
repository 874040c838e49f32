# BUG-5101: a member gets erased entries from read-ahead

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A node goes on giving erased or trimmed entries to a group's member from what it read ahead, and their results put the data back in the log.

**How to avoid it.** Restart the members after an erasure.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`reports/a_node_gives_erased_entries_to_an_http_member.py`](../testing/reproductions/reports/a_node_gives_erased_entries_to_an_http_member.py), listed as `open`.
