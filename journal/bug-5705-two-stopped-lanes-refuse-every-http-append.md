# BUG-5705: two stopped lanes refuse every HTTP append

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** While the epoch lane and one other are down, every HTTP append with no context is refused.

**How to avoid it.** Send a context.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`growth/two_stopped_lanes_refuse_every_http_append.py`](../testing/reproductions/growth/two_stopped_lanes_refuse_every_http_append.py), listed as `open`.
