# BUG-3746: with no retention, a repair in a split refused appends

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of the fix for [BUG-3741](bug-3741-older-entries-left-no-room-for-a-heal.md) replaced two disks of a region that was cut off and had no retention. Half a minute later appends were refused as "disk is full", with a backlog of 250 KB and nearly half of each disk free. No release had it.

**The cause.** That fix gave a share to regions with no retention. Repairs count among the bytes that a store is given, so only `Store::backlog_bytes` kept them out of the backlog. Why that was not enough was not traced. The time fits the compaction of the repaired segments.

**The fix.** That part was undone: a region with no retention has no share, as in 0.5.0.

**The cost.** Such regions can again fill up in a split, which stayed open as BUG-3741 until [journal 740](740-room-for-control-and-for-the-smallest-region.md) left repairs out of the count.

**The test.** `a_repair_in_a_split_refuses_appends_with_no_retention.py`, which failed in both of its finder's runs without the fix.
