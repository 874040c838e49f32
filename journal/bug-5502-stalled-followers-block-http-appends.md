# BUG-5502: stalled followers block HTTP appends

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Fifty HTTP followers that stop reading make their node refuse batches, with no end.

**How to avoid it.** Close them, or use another node.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`limits/stalled_followers_block_http_appends_for_good.py`](../testing/reproductions/limits/stalled_followers_block_http_appends_for_good.py), listed as `open`.
