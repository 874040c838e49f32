# BUG-3045: an empty batch ignored its key

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of HTTP sent an empty batch under a used key, as a retry with a spent body would, and got 200.

**Cause.** It returned before it claimed the key.

**Fix.** It claims the key first.

**Test.** Its script in `testing/reproductions`.
