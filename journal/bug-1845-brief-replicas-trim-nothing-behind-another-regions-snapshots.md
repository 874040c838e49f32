# BUG-1845: brief replicas trim nothing behind another region's snapshots

2027-01-08. Severity: low. Status: **open**. The code is the same in 0.4.0.

**Kind.** Outages and stalls.

**What happens.** If another region saves every snapshot, and this region's state machines each end before one of their own is due, this region trims nothing. Its disks then keep more than they need.

**How to avoid it.** Keep one replica running in each region, or call `save_snapshot` there.

**How it showed.** By reading, while tracing [BUG-1844](bug-1844-the-ledgers-test-ran-a-stale-program.md). `open_bug_brief_replicas_trim_although_another_region_saves_every_snapshot` shows it.

**The cause.** A replica raises its region's floor only when a snapshot is due, and a restore starts that count again. On opening, it only finishes a trim that another began.

**A likely fix,** not tried: on opening, also call `trim_to_earlier_floor` if the floor can be raised.
