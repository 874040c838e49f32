# BUG-2182: a load that begins just after regions meet waits for credit

2027-01-08. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a load begins half a second after a cluster is founded, remote delivery's p99 is about 230 ms in its first half second. It was within 150.

**How to avoid it.** Begin three seconds later.

**How it showed.** A script of costs failed once shipping had one window for each pair of nodes. Regions that have only just met begin with the small window that follows a split.

**The test.** `open_bug_a_load_that_begins_just_after_regions_meet_is_delivered_on_time`.

**What is left.** All of it.
