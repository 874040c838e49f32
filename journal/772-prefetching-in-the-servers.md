# 772: Prefetching in the servers

2027-01-10. Status: in use. [663](663-larger-drafts-and-prefetching-at-the-head.md) had built the first part, and not timed it.

**The problem.** At 3 million appends a second, 6 GB pass through the caches each second, so whatever a node touched an interval ago is cold. Three loops waited for one miss after another.

The gain is smaller than the difference between runs, so it was taken from profiles of `full-load`: 2 s of all nine servers, in cores, with one program and a switch.

| Loop | Change | Before | After, twice |
|---|---|--:|--:|
| A head regroups entries by shard | It asks for the eighth entry ahead, and for the output 2 KiB ahead | 0.67 | 0.52, 0.53 |
| A segment's index is written | It asks for the next record's outline, and gives each shard's postings room at once | 0.21 | 0.15 |
| A replica follows a record's totals | It looks all the rows up first, so that their misses overlap | 0.13 | 0.10, 0.08 |

That is 0.25 of 13.9 cores. The host withheld 1.8 cores in the run before and under 0.6 in those after, which may flatter it. The servers' totals were 13.9, 14.0 and 14.4, so **it does not show in the whole.**
