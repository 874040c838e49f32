# BUG-2182: a load that begins just after regions meet waits for credit

2027-01-08. Severity: low. Status: **fixed**.

**How it showed.** A script of costs failed once shipping had one window for each pair of nodes. Regions that had only just met kept the small window that follows a split for 1.6 s, and remote delivery had a p99 of 230 ms.

**The fix.** A session gets an idle one's credit as soon as its source says that every feed is level. The timer is gone, and that p99 is 131 ms.

**The test.** `a_load_that_begins_just_after_regions_meet_is_delivered_on_time`.
