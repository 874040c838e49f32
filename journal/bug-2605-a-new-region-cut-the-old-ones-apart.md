# BUG-2605: a new region cut the old ones apart

2027-01-08. Severity: medium. Status: open.

**Kind.** Outages and stalls.

**What happens.** While a region is being added, an old region that has yet to restart can stop getting the others' entries. The recipe's wait for health then fails.

**How to avoid it.** If that lag is all that `status` reports, restart the remaining nodes one at a time.

**How it showed.** In [an audit](466-the-audit-of-kafka-and-power-cuts.md), central got nothing from east for 107 s while a third region was being added. The recipe waits for health after each restart, so it could not finish. Nothing was lost.

**Cause.** The recipe founded the new region first. Once east had restarted, the new region heard of its topics and wrote entries, and east's later entries followed those. Central could not copy them until its own last node had restarted.
The tests had passed because all of their restarts took less than the 5 s of lag that `status` allows.

**What is left.** All of it. Founding the new region after the last restart cures the stall. But the recipes' test then met BUG-2651 in both of its runs, so the recipe has its old order again.

**Test.** None fails. The audit's drill `new_region` founds the region last.
