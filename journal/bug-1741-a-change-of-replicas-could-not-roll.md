# BUG-1741: a rolling change of `replicas` never became healthy between two restarts

2027-01-08. Severity: medium (stall). Status: **fixed**.

**How it showed.** In a simulated change from one replica to three, a range stayed short of a copy for two minutes, so the documented loop would have stopped there.

**The cause.** Each node counted, made and released copies by its own setting.

**The fix.** All go by the setting of the controller's leader, as lanes already did. See [241](241-every-setting-rolls-or-is-refused.md).

**The tests.** `a_single_replica_rolls` and `replicas_roll`.
