# 702: Copies keep their fair share of the disk

2027-01-10. Status: prototyped, timed and rejected. Code: `fair_share_bytes` in [`ship/mirrors.rs`](../crates/protocol/src/ship/mirrors.rs) is as it was.

## The problem

On a disk that has slowed, appends wait for seconds behind copies of other regions' records. [660](660-the-real-disk.md) recommended giving copies their fair share only once they are some seconds late.

## What was tried

A counter rose while the window for copies was full and fell otherwise, up to 6 s. The fair share applied only above 5 s. That is six lines.
Three regions with three lanes shared one virtual ext4 disk. These are single runs, and times are in ms.

| | Taken | Append p99 | Remote p99 |
|---|--:|--:|--:|
| 500,000 a second for 7 s, on the disk while it is fast: as it was | All | 15 | 173 |
| With the counter | All | 31 | 272 |
| 450,000 for 18 s, in which the disk slows: as it was | 350,000 | 7,963 | 9,044 |
| With the counter | 298,000 | 12,120 | 14,750 |

| Append p99 in each second of the longer runs | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| As it was | 19 | 17 | 14 | 11 | 14 | 13 | 156 | 565 | 1,070 |
| With the counter | 20 | 103 | 64 | 45 | 113 | 54 | 387 | 926 | 1,610 |

The disk seems to have slowed earlier in the run with the counter, which then kept appends near 100 ms for its five seconds. But when the disk slows was not recorded, so that is a guess.

## Why it was rejected

It was worse on the fast disk, and at best it buys five seconds on a disk that stays slow. One run each cannot prove the first, but nothing here speaks for the change.
The runs were made before the window for copies was sized by the disk's own time.

The next try needs a disk whose slow spell can be timed, which the simulator has. Its signal should be that the disk has slowed, and not that the window is full.
**So appends still wait behind copies on a disk that cannot take every region's entries.**
