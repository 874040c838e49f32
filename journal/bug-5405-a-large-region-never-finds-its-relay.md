# BUG-5405: a large region never finds its relay

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A region of 14 nodes may never find the one node that still reaches another region.

**How to avoid it.** Mend the links that `status` names.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`links/a_large_region_never_finds_its_relay.py`](../testing/reproductions/links/a_large_region_never_finds_its_relay.py), listed as `open`.
