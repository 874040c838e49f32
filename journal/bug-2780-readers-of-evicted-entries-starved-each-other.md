# BUG-2780: readers of evicted entries starved each other on a slow bucket

2027-01-08. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If many readers fall behind into evicted entries, and the bucket is slow or failing, they can get nothing for minutes while the nodes download the same objects again and again. Kafka's groups are hit hardest.

**How to avoid it.** Keep on the disks as much history as consumers may lag by.

**How it showed.** [The audit](520-the-last-audit-of-0.5.0.md) ran `kafka_clients.py 40 --outages` on eight cores of a busy machine. Its nodes keep 4 MiB on disk and cache 256 KiB, and its S3 server managed 600 to 1,200 requests a second.
Two Kafka groups got nothing for 140 s of faults, and a third almost nothing. When the load ended they went on at 700 records a second each, and missed the script's deadline. A new group got nothing from a new topic in 55 s.
No record was lost or wrong. On the earlier `a9c94f46`, a native replay had yet to end six minutes after the last fault.

**Cause.** It is not traced. The whole log had about 40 MB of entries, yet one region's nodes downloaded 640 MB in five seconds, in 3,000 requests. Three of its four nodes had eight reads running, and up to 38 waiting.
We suspect that each partition's reader, and each count in a search for an offset, downloads its own copy of the same records, and that a request which times out loses its progress.

**Test.** That command, which failed in two of three runs on `f759d8a1`. On `419f8a18`, with 16 cores, only the new group missed its deadline. It has no script in the simulator.
