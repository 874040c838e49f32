# BUG-4446: `admin grow` failed during an election

2027-01-10. Severity: low. Status: **fixed**.

`sennit admin grow` exited with "no region has a controller" if it was run just after the leader of a cluster of one region had died. No release had the command.

It already gave its order again in each round, until a region had taken it. It now also waits while there is nobody to give it to, and says so.

The test is `growth::grow_waits_for_a_controller`.
