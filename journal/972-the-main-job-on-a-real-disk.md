# 972: The main job on a real disk

2027-01-10. Status: measured. The scene is `testing/scenes/real-disk.toml`, and its control `testing/compare/bare_log.py`.

**With TLS, JSON and history kept, three regions take 500,000 appends a second at a p99 of about 10 ms, or 52,000 to 57,000 a core.** That is a third of `main`'s rate for a core.

## The problem

The manual's only figure for three regions on a disk was a p99 of 250 ms, with nine nodes on one virtual disk. A bare writer of the same bytes did worse, so that measured the disk. No scene kept its history, though compaction is the largest cost that users pay.

The new scene puts the first region on the disk, by the workload's `first_region_dir`, and the other two in memory. One region alone would have left out the copies from the others, which are two thirds of what a disk writes.

## The rate

These are single runs of 45 s on one quiet VM, at 1b40df77 with the scene added, before compaction became cheaper. Times are in ms.

| Offered, and taken | Cores | A core | Append p50, p99, p99.9 | East wrote and read, GB |
|--:|--:|--:|---|---|
| 300,000 | 9.2 | 33,000 | 5.8, 9.5, 12.7 | 9.6, 3.2 |
| 500,000 | 10.8 | 46,000 | 6.1, 9.9, 12.4 | 13.7, 3.2 |
| 700,000 | 11.9 | 59,000 | 6.8, **21**, **251** | 17.2, 3.2 |

At 700,000, two stretches of 5 s had seconds of 324 and 234 ms, and the rest 11 to 12. That looks like the virtual disk's slow spells, but the control was not run at that rate.
[973](973-the-figures-after-the-speed-work.md) has three runs of 25 s at 500,000 on later code. On that VM the control wrote 250 MB/s for 35 s, with a p50 of 0.5, a p99 of 1.0 and a p99.9 of 1.7 ms. So at this rate the 10 ms are Sennit's, and not the disk's.

## What the figure leaves out

- **The whole scene of 60 s has not been run.** Short runs flatter, since compaction starts late and the disk's spells come about every 37 s.
- East read the same 3.2 GB at all three rates, so its compaction was probably at a limit, and behind. If so, a lasting load costs more for each entry.
- The p99 is of all three regions' appends, of which a third wait for the disk. The p99.9 bounds east's p99.7.

## The whole scene

It later ran for its whole 60 s, three times with each of two levels of zstd. The host withheld 5 to 18 cores on average, so those runs say little. Each took all 500,000 a second with no violation, at an append p99 of 52 ms to 4.6 s. The least starved took 12.8 cores, which is 39,000 a core.
