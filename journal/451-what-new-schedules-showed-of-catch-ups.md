# What new schedules showed of catch-ups

2027-01-08. Status: in use. The switches and traces are in 6d302cc6 and 04617440.

[450](450-callers-that-wait-for-each-answer.md)'s change moved a few appends in three long scripts, and they failed. Each had been passing by the luck of its seeds.

| Script | Cause | Before | With its own fix |
|---|---|--:|--:|
| A backlog's share of the links, with 5 ms of jitter | The pacer took the first jitter for a queue | 0.71 to 0.94 | 0.93 to 0.98 |
| 100 MB with that jitter | [BUG-2550](bug-2550-jitter-makes-a-link-seem-thin.md) | 7 to 10 s, in 4 schedules of 12 | 1 s in those four |
| Append p99 in a catch-up on slow disks | [BUG-2551](bug-2551-totals-read-a-backlog-many-times.md) | 43 ms in seed 2 | 21 ms |

## The pacer's jitter

It began at zero, and each reading counted for a 32nd. Sparse traffic also leaves one reading in place for several ticks, and each counted as no fall. At the first cut, the estimate was 0.1 ms and not 2.
These are shares over six seeds.

| The estimate | Share |
|---|--:|
| As it was | 0.71 to 0.94 |
| The mean of the readings so far | 0.73 to 0.96 |
| **And a repeated reading does not count** | 0.93 to 0.98 |
| Nor does it count toward a standing queue, which is then found later | 0.93 to 1.00 |

With it, the script of replays beside appends also passes again, with a p90 of 14 ms against its limit of 20. Why was not traced, and it has one seed.

## Wrong guesses

None of these changed the failing runs.

- For BUG-2550: timing bursts that did not use up their credit, and not counting a split toward a path's lateness.
- For BUG-2551: keeping the old estimate for compaction's pacer, and smaller reads for a neighbour that is behind.
