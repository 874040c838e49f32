# BUG-5604: a shared session outgrows its URL

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A Go or Java session that many threads share gets 414 for good.

**How to avoid it.** Give each thread a session.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`thin_clients/a_shared_session_outgrows_its_url_for_good.py`](../testing/reproductions/thin_clients/a_shared_session_outgrows_its_url_for_good.py), listed as `open`.
