# BUG-5406: a mended link is not taken again

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Slow heals.

**What happens.** A link between regions that has been mended is not taken again, so a slow detour holds entries back.

**How to avoid it.** Restart the nodes that pull by the detour.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`links/a_mended_link_is_not_taken_again.py`](../testing/reproductions/links/a_mended_link_is_not_taken_again.py), listed as `open`.
