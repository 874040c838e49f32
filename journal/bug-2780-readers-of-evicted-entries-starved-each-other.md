# BUG-2780: readers of evicted entries starved each other on a slow bucket

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** [The audit](520-the-last-audit-of-0.5.0.md) ran `kafka_clients.py 40 --outages` on eight cores of a busy machine. Its nodes keep 4 MiB on disk and cache 256 KiB, and its S3 server managed 600 to 1,200 requests a second.
Two Kafka groups got nothing for 140 s of faults, and a third almost nothing. When the load ended they went on at 700 records a second each, and missed the script's deadline. A new group got nothing from a new topic in 55 s.
No record was lost or wrong. On the earlier `a9c94f46`, a native replay had yet to end six minutes after the last fault.

**Cause.** A block has 2 MiB of many shards. A cache of 256 KiB kept only the last one, so each partition's reader downloaded it again. Readers that wanted one block at the same time each downloaded it too.

**Fix,** on 2027-01-09. A reader waits for a download that is under way, and a node keeps at least 32 MiB of blocks whatever `cache_bytes` is.
In the bug's script, eight consumers had got under 1% of their records in a minute, for 1.9 GiB of downloads. They now finish in 8 s, for 28 MiB.

**Cost.** Up to 32 MiB more memory where `cache_bytes` is under 64 MiB. Readers that are spread over more blocks than the cache holds still download them again. The audit's own command has not been run since.

**Test.** `a_block_that_is_being_loaded_is_not_loaded_again`, and the script in [testing/reproductions](../testing/reproductions/list.txt).
