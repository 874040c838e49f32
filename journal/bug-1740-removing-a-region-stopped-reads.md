# BUG-1740: removing a region from the cluster file stopped reads, while `status` was healthy

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** Far was deleted from `cluster.toml`, and east was restarted a node at a time. `status` was healthy after each. Reads then timed out at far's first entry.
With two regions swapped in the file, `read` gave each one's entries the other's name.

**The fix.** A node keeps the names that it last ran with, and refuses to start if one that it has met is gone or has moved. It also refuses a client whose file has its region in another place.
See [241](241-every-setting-rolls-or-is-refused.md).

**The test.** `a_region_that_has_been_met_can_be_renamed_but_neither_removed_nor_moved`.
