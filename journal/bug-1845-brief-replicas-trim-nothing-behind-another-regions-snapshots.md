# BUG-1845: brief replicas trimmed nothing behind another region's snapshots

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** By reading, while tracing [BUG-1844](bug-1844-the-ledgers-test-ran-a-stale-program.md). Another region saved every snapshot, and this region's state machines each ended before one of their own was due. The code is the same in 0.4.0.

**Cause.** A replica raised its region's floor only when a snapshot was due, and a restore starts that count again.

**Fix.** A replica that opens on another region's snapshot also raises the floor, and trims to the earlier one.

**Cost.** The first replica to open on such a snapshot reads it twice, the second time in the background.

**Test.** `brief_replicas_trim_although_another_region_saves_every_snapshot`.
