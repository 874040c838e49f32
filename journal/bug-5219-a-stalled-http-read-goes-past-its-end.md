# BUG-5219: a stalled HTTP read goes past its end

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent review of HTTP's streams let the caller of `GET /v1/read` take nothing for a few seconds. The stream then gave entries from after the request, and on a busy shard would never have ended.

**Cause.** A stalled stream's reader is dropped to save memory, and each new one looked for the end afresh.

**Fix.** The stream keeps the end that its first reader found, and gives it to each later one. That also holds when a reader is opened again after a passing failure, and for the mark of a follower that has caught up.

**With other features.** An end is a place in the region's order, so it holds through raises and growth. Entries that are trimmed meanwhile fail the read as before.

**Cost.** A later reader still looks for the end once, and ignores it.

**Test.** `http_streams::a_read_whose_caller_stalls_keeps_its_first_end`, and [`reviewed/a_stalled_http_read_goes_past_its_end.py`](../testing/reproductions/reviewed/a_stalled_http_read_goes_past_its_end.py).
