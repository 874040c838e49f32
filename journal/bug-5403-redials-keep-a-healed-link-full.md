# BUG-5403: redials keep a healed link full

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Nodes' own redials keep a thin link or a slow proxy full after a heal, for good.

**How to avoid it.** Restart one region's nodes a few at a time.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of each script give the promise and the cause, which is from reading.

**Test.** [`links/redials_keep_a_healed_link_full.py`](../testing/reproductions/links/redials_keep_a_healed_link_full.py), [`links/redials_overwhelm_a_slow_proxy.py`](../testing/reproductions/links/redials_overwhelm_a_slow_proxy.py), listed as `open`.
