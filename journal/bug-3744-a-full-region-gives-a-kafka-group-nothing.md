# BUG-3744: a full region gives a Kafka group nothing

2027-01-09. Severity: low. Status: fixed.

**How it showed.** An independent test of full disks filled a region's share in a split. A Kafka consumer that then joined a group got no records. 0.5.0 does the same, and so did native groups.

**The cause.** The coordinator tells a member nothing that `_kafka.groups` lacks, and its appends were refused like any other.

**The fix, on 2027-01-10.** A full disk [keeps room](740-room-for-control-and-for-the-smallest-region.md) for groups' logs, and lets one be created.

**The tests.** `a_full_region_gives_a_kafka_group_nothing.py`, and `a_group_begins_and_commits_in_a_full_region` with mutant 3744.
