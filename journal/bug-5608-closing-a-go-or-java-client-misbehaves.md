# BUG-5608: closing a Go or Java client misbehaves

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** `Close` never returns on a busy session, and Java's `close` returns before its futures are complete.

**How to avoid it.** Stop submitting, and wait for the futures, before you close.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/closing_a_busy_client_never_returns.py`](../testing/reproductions/thin_clients/closing_a_busy_client_never_returns.py), [`thin_clients/a_closed_java_client_has_unfinished_futures.py`](../testing/reproductions/thin_clients/a_closed_java_client_has_unfinished_futures.py), listed as `open`.
