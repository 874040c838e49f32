# 905: What releasing 0.7.0 checked

2027-01-10. All of it ran on b9f7600f with its version raised, on four busy cores.

## The upgrade

The test of an upgrade started from ab601915, but had no bucket, no Kafka producer and no native group, and compared entries as sets. It has [all of those](../testing/stored/README.md#the-upgrade) now.
It passed with 33,870 entries, in every region and in a restore. Its new checks have not been seen to fail.

Its first run with a bucket never became healthy, and rightly: the rig gave every node a new port after founding, so each region took itself for a copy. The rig now keeps its ports.

## The recording

Two parts of the recorder did not fit format 8. It dropped `min_replicas` from a region of one node, and its evicted entries compressed so well that the disk made packs of them instead.
Wholly random entries made a recording of 7.2 MB. Ten fillers in turn defeat LZ4 and not xz, and make 2.9 MB. The recording passed its 1,127 checks.

It has no overrule, so no recording has a gap or an overrule's numbering of offsets.

## The packages

`deploy/package` passed at its first run with release builds, in a fresh clone. The program took 23 CPU-minutes. The README's `cargo run --release -- dev` reused that build, and was healthy.

## Planted bugs

Thirty-nine ran that never had, or only for their authors: those of 810, 811, 3744, 4100 to 4105, 4121, 4122, 4150, 4341, 4343, 4380, 4410 to 4412, 4435 to 4439, 4520, 4540 and 4551.
The simulator's scripts take 8 CPU-minutes to build, so a build for each did not fit. Each patch went behind a switch in one build instead, and its test ran with only that switch on, and once with none. All passed with none.

Thirty-seven were caught. These were not:

| Bug | Why | Now |
|---|---|---|
| `811-one-hiccup-makes-a-floor` | Its script passes with the bug. Why was not traced. | A unit test catches it. |
| `4104-an-http-append-skips-the-barrier` | Its test caught it in 7 runs of 13. By the stamps, a new epoch hides it. | The test tries eight clusters. |

Five of 811's bugs shared one patch, whose `Test:` lines the runner would have joined into one command. Each has its own now. 4040 and 4400 did not run.

## The promise on a split's share

Against 0.6.0, promise 8's condition is narrower in two ways ([740](740-room-for-control-and-for-the-smallest-region.md)). The share of `1 / (regions + 1)` now binds a region with no retention too, which could fill its disks before.
And it shrinks to as little as an eighth while a region with less room is cut off. In return, those heals need no operator. The changelog lists both among the changed defaults.
