# BUG-512: `admin exclude` took a stopped node for one whose disk hangs

2027-01-02. Severity: low. Status: fixed. It came with the fix of [BUG-364](bug-364-a-living-controller-was-discarded.md), and was in no release.

**How it showed.** In the simulator, a running node that had stopped for another history of its region passed the check that refuses to exclude a running node.

**Cause.** The check took a node that awaits itself for one whose disk hangs. A stopped node sends itself no heartbeat either.

**Fix.** The node must also report a write that has taken a second, as `status` already required (`Report::is_disk_hung`).

**Test.** `a_running_node_may_be_excluded_only_if_its_disk_hangs` in `testing/sim/tests/sim/forming.rs`, and mutant 712.

**Cost.** None.
