# BUG-2605: a new region cut the old ones apart

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** In [an audit](466-the-audit-of-kafka-and-power-cuts.md), central got nothing from east for 107 s while a third region was being added. The recipe waits for health after each restart, so it could not finish. Nothing was lost.

**Cause.** The recipe founded the new region first. Once east had restarted, the new region heard of its topics and wrote entries, and east's later entries followed those. Central could not copy them until its own last node had restarted.
The tests had passed because all of their restarts took less than the 5 s of lag that `status` allows.

**Fix.** The recipe now founds the new region after the last restart. Since 2027-01-09, `admin found` refuses to go earlier, and names each running node whose cluster file lacks the region.
A node that is down is not checked. If it returns with the old file, `status` names it.

**Tests.** `a_region_is_founded_only_once_all_know_of_it_and_status_then_needs_the_new_file`, and mutant 2605. The audit's drill `new_region` follows the new order, and waits 3 s after each restart.
