# BUG-5930: atomic appends overrun the reserve

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Large atomic appends that are under way as the disks fill can take their last byte. No lane then serves, so reads and trims fail until the disks grow. It takes megabytes for each append, and small disks or over 16 lanes.

**How to avoid it.** Keep disks from filling, or give `storage.reserve_bytes` 64 MiB for each lane.

**How it showed.** An independent test of full disks. 24 clients appended entries of 1 MB to 16 shards each, on disks of 300 MiB, in three runs of three. With a reserve of 1 GiB it showed with 32 lanes, and not with 16.

**Cause.** A full disk refuses only undecided appends, and no room is set aside for the others. A coordinator's 16 MiB under way count each payload once, and not once for each shard.

**Remedy.** Not tried. A proposal must say how many bytes it brings, and an ack how much room its node has for each lane. A participant then reserves only what its fullest member can hold. Counting by shard alone would shrink the overrun, but not below a small disk's reserve.

**Test.** `room/atomic_appends_overrun_the_reserve.py`, listed as `open`.
