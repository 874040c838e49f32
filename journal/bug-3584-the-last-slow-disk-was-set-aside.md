# BUG-3584: among overloaded disks, the last with long syncs was set aside

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** Under `SENNIT_SIM_SALT=2`, `overload_ejects_no_node` moved seven lanes off a node whose disk was as good as the rest.

**Cause.** Three disks were saturated, and their syncs swung between 12 and 145 ms with the size of each batch. The controller compared one moment's reports: 98 ms against 29. A quarter of a second earlier, the others had taken 65 and 75.

**Fix.** What is usual now includes a maximum of each node's recent floors, which halves every 0.5 s.

**Cost.** A disk that stays slow when the whole region recovers is set aside about a second later.

**Test.** `the_last_of_all_disks_to_speed_up_is_not_set_aside`.
