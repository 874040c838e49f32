# BUG-4800: a wiped node keeps filling its small disk

2027-01-10. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a small disk holds the log only because it is compacted, a node that was wiped can fill it, lose its lanes and take them again every few seconds. Appends go on with one replica fewer.

**How to avoid it.** Give each disk room for all that retention keeps, uncompacted.

**How it showed.** In [the audit](910-the-last-audit-of-0.7.0.md), `churn.py small 4` on `b6cdf5be` was unhealthy a minute after a wipe. Its three disks had 160 MiB each, took about 5 MB a second, and kept that for 45 s. The other two nodes used 141 and 144 MiB.
The wiped node was full after 5 s. From then on it was given its four lanes every 4 s, and lost them for a full disk within half a second. It ended with four segments of 20 MiB that had yet to be compacted, each to about a sixth.

**Cause.** This is inferred from that log and from the code. A segment that is younger than `compact_after` is compacted only while the store needs room, and that ends as soon as the node may take lanes again. So it frees about one segment.
It then has to copy what it missed, which is about as much, and is full before it can compact the next. A node that never lost its lanes takes those bytes at the writers' pace, and keeps up.
The rule of [885](885-what-appends-wait-behind.md) plays no part by our reading, since it is off once a disk is half full.

**Remedy.** None was tried. A node that has been full could compact all that pays before it takes lanes again.

**Test.** `testing/reproductions/expiry/a_wiped_node_keeps_filling_its_small_disk.py` showed it on `da8becd1`. Its `control` was not run.
On 0.6.0 it showed in one run of two, where all three nodes filled in turn, even before the wipe. The other run was first healthy 57 s after the wipe.
