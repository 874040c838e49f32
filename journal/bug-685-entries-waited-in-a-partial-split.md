# BUG-685: remote entries waited in a partial split

2027-01-03. Severity: medium. Status: **open**. No fix has been tried.

**How it showed.** In seed 73000648 east and far were both cut off from central, and ten of the fifteen links between their own nodes were cut. East admitted nothing of far's for longer than the simulator allows.

**The cause.** It has not been traced. It may be what is left of BUG-363.

**The test.** `open_bug_entries_flow_while_only_some_nodes_of_two_regions_reach_each_other`, which runs that seed.
