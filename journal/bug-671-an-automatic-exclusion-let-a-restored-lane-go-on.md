# BUG-671: an automatic exclusion let a restored lane go on

2027-01-02. Severity: high. Status: fixed.

**How it showed.** In a review of [BUG-650](bug-650-a-lane-on-old-snapshots-went-on-without-a-cold-start.md)'s fix, `exclude_after` was set. A lane's three nodes were down for longer than that, and came back on old snapshots, 2 s apart. The lane had lost an acknowledged entry, and `status` was healthy.

**Cause.** The controller required no record of a lane that had an excluded member, since an exclusion accepts a loss. But here no operator had accepted anything, and the third node was still excluded when the second came back.

**Fix.** When a lane is repaired, only an operator's exclusion lifts the requirement (C10).

**Tests.** `a_restored_lane_waits_though_its_members_were_excluded_automatically` in `testing/sim/tests/sim/torn_snapshots.rs`, and planted bug 871. `a_power_cut_under_load_needs_no_operator_if_a_missing_node_is_excluded_automatically` shows that intact disks do not wait.

**Cost.** Such a lane waits for its newer disks, or for an overrule, even if the missing node is later excluded by hand.

**What is left.** As for BUG-650.

**Review.** An independent review found the same loss at a cold start, which is [BUG-1141](bug-1141-a-missing-member-excused-a-torn-lane.md) and is fixed. No lane waited after ordinary power cuts with `exclude_after` set.
