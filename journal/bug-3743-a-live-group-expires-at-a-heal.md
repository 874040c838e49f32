# BUG-3743: a group with a live member loses its places at a heal

2027-01-09. Severity: high. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A heal can drop a live group's places, if the other side's backlog exceeds `retain_bytes`, or this region refused appends for longer than `retain_age`. Its member stores them again within 5 s. If it restarts before then, the group has `Expired`.

**How to avoid it.** Give the group's log, `_group.NAME`, a retention of its own that outlasts any split.

**How it showed.** An independent test of retention appended 20 MB in a split, with `retain_bytes` of 8 MiB. The group expired in all four runs, and for good in the three that restarted its member.

**The cause.** The places are only in the group's log, which has the region's retention. Storing them every 5 s assumes that appends are taken, and that the horizon cannot pass 5 s of the log at once.

**A remedy, not tried.** Retention could keep a group's log for a least age whatever `retain_bytes` says, and not count the time for which the region refuses appends.

**The test.** `a_live_group_expires_at_a_heal.py` is expected to fail.
