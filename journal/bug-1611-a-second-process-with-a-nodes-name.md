# BUG-1611: a second process with a node's name kept every lane moving, while `status` was healthy

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** A clone of east-2 was started. The controller placed lanes 4,500 times in 20 s, and stopping east-3 then stopped appends.

**The cause.** A new boot id was taken as proof that the last process had ended, and the two processes' heartbeats alternated. `status` looked at one moment, at which the lanes were usually whole.

**The fix.** Links are accepted from one process of a node at a time. The second exits, and `status` names it. `status` also reports lanes that churn, for any cause. See [240](240-the-process-at-the-address-is-the-node.md).

**The tests.** `crates/node/tests/node/twins.rs`, and `status_is_not_healthy_while_a_crash_loop_keeps_moving_lanes`.
