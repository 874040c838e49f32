# BUG-3135: a revoked token still changed Kafka's groups

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of access deleted a group's commits 2 s after the token was revoked.

**Cause.** A connection checked its token every 2.5 s, and a coordinator writes with the node's own client.

**Fix.** Each request checks it as it begins.

**Test.** Its script in `testing/reproductions`.
