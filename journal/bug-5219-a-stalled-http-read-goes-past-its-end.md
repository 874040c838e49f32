# BUG-5219: a stalled HTTP read goes past its end

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A streamed HTTP read goes on past its end if its caller stalls.

**How to avoid it.** Read by pages.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`reviewed/a_stalled_http_read_goes_past_its_end.py`](../testing/reproductions/reviewed/a_stalled_http_read_goes_past_its_end.py), listed as `open`.
