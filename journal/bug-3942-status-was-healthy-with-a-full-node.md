# BUG-3942: `status` was healthy with a full node

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` filled one node of four. `status` exited with 0, against the manual, even while that node kept a drain from ending.

**Cause.** A full node that had lost its lanes was only a warning.

**Fix.** It is a problem, which `--excuse-full-disks` excuses like the others.

**Cost.** A rolling restart of a region with a full node needs that option.

**Test.** `runbooks/status_is_healthy_with_a_full_node.py`, in `testing/reproductions`, which was seen to fail without the fix. Also `a_full_node_with_no_lanes_is_a_problem_unless_it_is_excused`.
