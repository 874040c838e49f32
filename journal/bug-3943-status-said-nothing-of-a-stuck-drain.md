# BUG-3943: `status` had no warning of a stuck drain

2027-01-09. Severity: low. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` drained a node in a region of three. The command failed, as it should, and left the node draining with all of its lanes. `status` showed that only on the node's line.

**Cause.** Nothing looked at it.

**Fix.** A draining node that has lanes gets a warning. It is no problem, since those lanes are whole and serving, and a rolling restart must not wait for it.

**Test.** `a_drain_that_has_yet_to_move_its_lanes_gets_a_warning`.
