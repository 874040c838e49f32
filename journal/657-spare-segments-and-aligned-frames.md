# 657: More spare segments, and records aligned in frames

2027-01-10. Status: not kept. Code: `crates/storage/src/store/retention.rs` has the recycling that stays.

The prototype that [wrote the log in place](656-writing-the-log-in-place.md) had two more changes. Neither was kept.

## A pool of eight spare segments

**Why it seemed to matter.** On the benchmark's virtual disk, overwriting gives 2,100 MB/s, and new blocks give 900 to 1,000. On tmpfs a new page must be allocated, and later freed.
Without its pool the prototype took 13.1 cores at 3 million a second, against about 12.6. But those were single runs, and one program varies by 7%.

**The store already recycles.** It keeps one spare file, and [three unused segments of a fast log wait their turn](500-what-a-byte-meets.md). They count as used space, and go when the log slows or room is short.
A pool can gain only on segments that find no such file. So those were counted, by inode.

| Run, in three regions of three nodes | Recycled | New |
|---|--:|--:|
| Scaled down to 8 MiB segments, with the 5 rolls a second that each node has at 3 million appends | 422 | 0 |
| The same, overloaded until copies were 6 s behind | 48 | 735 |

On the benchmark's ext4 at 500,000 appends a second, 98 to 100% of writes went to recycled segments. The main job at 3 million was not counted.
In the second run above, retention was held back and the log grew, so a pool would have had nothing to keep either. A pool would also need its own accounting, and its own rule for a full disk, and would keep more deleted data on disk.

Files that are made ahead were not built. Allocated blocks are as slow as new ones on that disk, and writing zeros first doubles the bytes.

## Records at multiples of 64 bytes in their frames

**Why it seemed to matter.** Some processors copy slowly between addresses that are aligned differently. The prototype's copies from sockets fell from 2.04 cores to 1.39, though on different machines, and together with a skew of its receive buffers.

**Why it cannot, yet.** That prototype lent its pages to the kernel, so the receiver copied straight from the sender's record. An ordinary send first copies into the kernel's pages, at an offset that the stream so far decides.
Where a record is in its message then aligns neither copy. A small C program sent 200 KB frames over loopback. These are the ranges of five rounds, in ms of CPU for each GB.

| | The benchmark's machine: send | receive | A busy Zen 5: send | receive |
|---|---|---|---|---|
| As today | 170-321 | 135-199 | 169-285 | 139-166 |
| Records at multiples of 64 | 277-351 | 183-204 | 205-267 | 131-161 |
| Every frame a multiple of 64 too | 178-323 | 148-197 | 160-237 | 129-157 |

It was built, in 20 lines, and not timed in the main job. A record's encoding is also a bucket's, so only `Framer` pads and only `Prefix::open` expects it. Try it again with sends that do not copy.
