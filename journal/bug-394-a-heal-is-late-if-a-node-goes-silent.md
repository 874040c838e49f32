# BUG-394: a heal misses its second if a node goes silent as the link returns

2027-01-02. Severity: medium. Status: **open**. No fix has been tried.

**How it showed.** Entries flowed after 1.3 to 1.9 s on real processes, and 1.3 to 1.4 s in the simulator. The 5 s for a backlog held.

**Cause.** Probably `SOURCE_PROBE_DELAY`. That has not been confirmed.

**Test.** `open_bug_entries_flow_within_a_second_of_a_heal_though_a_node_goes_silent`.
