# BUG-5508: a busy shard runs out of idempotency keys

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Go's appends to one shard run out of idempotency keys at one lane's share, which is 250 a second with 64 lanes.

**How to avoid it.** Append in batches.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`herds/a_busy_topic_runs_out_of_keys_far_below_the_stated_rate.py`](../testing/reproductions/herds/a_busy_topic_runs_out_of_keys_far_below_the_stated_rate.py), listed as `open`.
