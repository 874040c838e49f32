# BUG-5505: the binary form ignores limits

2027-01-10. Severity: high. Status: **open**.

**Kind.** Hostile tokens.

**What happens.** HTTP's binary form ignores the limits on keys and headers.

**How to avoid it.** Keep that port from clients that you do not trust.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`limits/the_binary_form_ignores_the_limits_on_keys_and_headers.py`](../testing/reproductions/limits/the_binary_form_ignores_the_limits_on_keys_and_headers.py), listed as `open`.
