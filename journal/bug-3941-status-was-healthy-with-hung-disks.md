# BUG-3941: `status` was healthy while an idle region's disks had hung

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` hung every disk of an idle region for 30 s. `/healthz` failed and the next append timed out, but `status` was healthy.

**Cause.** A slow write counted only while the controller awaited its node. Otherwise `status` relied on appends to show it.

**Fix.** Any write that has taken 5 s is a problem. No alert has been added: `sennit_disk_busy_seconds` shows it, and appends get the node set aside.

**Test.** `runbooks/status_is_healthy_with_hung_disks.py`, in `testing/reproductions`, which was seen to fail without the fix. Also `a_hung_disk_is_a_problem_though_nothing_waits_for_it`.
