# BUG-1141: a torn lane went on if the region started without one of its members

2027-01-02. Severity: high. Status: fixed.

**How it showed.** In a review of [BUG-671](bug-671-an-automatic-exclusion-let-a-restored-lane-go-on.md)'s fix, `exclude_after` was set, and a region was started from snapshots without one node.
A lane's other two members had snapshots that were two seconds older than the rest. In five cases of nine the lane went on without an acknowledged entry, though six nodes knew of it.

**Cause.** A new controller ignored what the promises said of any lane with a member that had not promised. Only its leader's own knowledge then counted, and that one's disk could be old too.

**Fix.** The rule is now the same as in a repair: only an operator's exclusion, or a forgotten member, lifts the requirement (C10). Fewer nodes are excluded automatically than a commit needs, so intact disks still have every record.

**Tests.** `a_torn_lane_waits_though_the_region_starts_without_one_of_its_members` in `testing/sim/tests/sim/torn_snapshots.rs`, and planted bug 1341.
`a_power_cut_under_load_needs_no_operator_if_a_missing_node_is_excluded_automatically` shows that intact disks do not wait.

**Cost.** As for BUG-671: such a lane waits for its newer disks, or for an overrule.

**Review.** An independent review made 240 cold starts under load in the simulator, each without one of three to seven nodes. No lane waited for a record that it lacked. In 23, all with three nodes of which another had just failed,
lanes waited for a second disk of their own, as `exclude_after` promises. A torn lane went on after an overrule, or once its missing member came back, in nine cases of nine each.
