# BUG-6208: a tiny disk stays full

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A very small disk that has filled can stay full while its node is idle, though retention is to keep far less. It was seen in the simulator, on disks of 1 MiB.

**How to avoid it.** Give the disk more room.

**How it showed.** Seeds 3083 and 25150908, which had long passed, failed after the changes to compaction and placement ([940](940-what-keeping-history-costs.md), [951](951-placement-has-a-budget.md)). Each ends with 830 KB in use, on a node that is to keep 512 or 128 KiB.

**Cause.** Untraced. It is not known what that space holds.

**What was tried.** The faster level of zstd was taken out.

| Compression | 3083 | 25150908 | The other fixed seeds |
|---|---|---|---|
| Level -3, with zstd's checksum | Fails | Fails | Pass |
| Level 1, with that checksum | Passes | Passes | 399 fails, with a false `Holes` |
| Level 1 without it, as in 0.7.0 | Fails | Passes | Not run |

So the fault is there with the old compression too, and a few bytes decide whether a seed meets it. The faster level stayed, since it leaves the bug a failing test. Whether larger packs make it likelier is not known.

**Test.** `open_bug_a_tiny_disk_does_not_stay_full` and its sibling in `seeds.rs`, which run those seeds. Put them back in `regressions.txt` with the fix.
