# 660: The real disk

2027-01-10. Status: measured; the design at the end is not built. Code: `crates/protocol/src/ship/mirrors.rs` and `flow/copy_window.rs`.

**The problem.** On ext4, the main job's append p99 was 60 ms at 300,000 a second and 1.9 s at 500,000. A prototype of the fast path fell behind at 500,000, where 0.6.0 kept up.
We suspected its larger window for copies, its larger drafts and its spare segments.

**The answer.** None of them lost. The virtual disk is fast for about 8.5 GB of distinct blocks, and then has a third to a half of its bandwidth.
Beyond that, appends wait behind copies, which get two thirds of the disk by design. With fewer files, 0.6.0 and main both take 500,000 a second with a p99 of 14 to 16 ms.

The machines were AMD EPYC VMs of 32 cores, each with one virtio disk that nine nodes shared. Its ext4 has no journal, and is mounted with `discard`.
Each figure is one run, from one of five such VMs. Times are in ms.

## The roofline

Each writer makes a direct write and then calls `fdatasync`. Rows marked † ran beside a build that kept the cores busy.

| Writers | Size | Blocks | MB/s | p50/p99 |
|--:|--:|---|--:|--:|
| 1 | 4 KiB | Overwritten | 21 | 0.18/0.29 |
| 1 | 4 KiB | New | 16 | 0.23/0.33 |
| 9 | 512 KiB | Overwritten, 1.2 GB in all | 2,100 (1,380†) | 2.2/3.9 |
| 9 | 4 MiB | The same | 1,280 (2,690†) | 30/41 |
| 9 | 512 KiB | Preallocated | 1,010 | 4.4/10 |
| 9 | 512 KiB | New, for 8 s | 875 | 4.9/12 |

| Nine writers of 512 KiB, offering 1,000 MB/s for 22 s† | MB/s |
|---|---|
| Overwriting 1.2 GB | 1,000 throughout |
| New files, each deleted at 128 MiB | 976 |
| New files, kept | 1,000 for 8.5 s, **then 345** |
| The same, offering 650 | 650 for 13 s, which is also 8.5 GB, **then 385** for 8 s, and then it recovered |
| Overwriting 12 GB | **556** |

That looks like a host's cache of dirty pages, which we cannot see. So these syncs probably reach no medium, and say little of a physical disk.
The main job with `retain_bytes = "1GiB"` keeps over 9 GB of files. A run is therefore fast or slow by its length: the prototype's had lasted 20 s, and 0.6.0's 10 s.

The figures came from a small script. This asks for the same writes:

```sh
fio --name=grow --directory=/var/tmp --numjobs=9 --rw=write --bs=512k --size=2500m --direct=1 --fdatasync=1 \
    --fallocate=none --rate=106m --group_reporting --status-interval=1
```

## What the nodes write

Every call of `FileDisk` was logged with its time, and every batch with its bytes by kind. This is 0.6.0 at 300,000 a second.

| Kind | MB/s | Share |
|---|--:|--:|
| Copies of other regions' records | 424 | 63% |
| The region's own records | 213 | 32% |
| Indexes | 11 | 1.6% |
| Checkpoints | 0.4 | 0.1% |
| The rest of what the device counted: padding to blocks, and the filesystem's metadata | 23 | 3% |

So 500,000 a second need 1,040 MB/s, and 3 million would need about 6,000. Trims took up to 30 syncs a second. Compaction never showed, since retention takes these segments first, so it remains unmeasured.
Once retention had begun, 98 to 100% of batches went to recycled segments, so more spares would gain nothing.

## What appends wait behind

**While the disk is fast, little.** At 500,000 with `retain_bytes = "256MiB"`, a batch's write and sync took 0.8/2.7, and 11 at most.
Of the slowest 1% of batches, 53 to 82% overlapped the write or sync of another file, such as an index, against 8% of all batches.

**Once it is slow, copies.** Batches grow to their limit of 8 MiB, about two thirds of it copies, and take 100 to 400 ms.

| 500,000 offered, with 1 GiB retained | Taken | The longest batch, before and after the disk slowed |
|---|--:|--:|
| 0.6.0 | 398,000 | 22, 365 |
| Main before the fast path, three lanes | 268,000 | |
| The prototype | 297,000 | 20, 417 |
| With 0.6.0's window for copies | 312,000 | 15, 362 |
| With 0.6.0's drafts | 324,000 | 29, 332 |
| With no spares | 272,000 | 31, 271 |

The disk happened to recover in the last two seconds of 0.6.0's run. The window for copies makes no difference, since `fair_share_bytes` adds to it: for each local byte that waits, each other region may queue one.

| 400,000 offered, on the slowed disk | Taken | Append | Remote delivery | Own, copies (MB/s) |
|---|--:|--:|--:|--:|
| As built | 272,000 | 1,745/6,881 | 3,424/7,799 | 197, 349 |
| No fair share | All | 20/70 | 6,324/7,668 | 269, 172 |
| And `unsynced_copy_bytes` of 64 KiB | All | 14/74 | 7,307/9,306 | 268, 163 |

**A file of their own would not shield appends.** Nine writers of 64 KiB had a p99 of 5.3 alone†. Beside 700 MB/s to other files they had 5.2 if those writes were of 128 KiB, 6.2 if of 512 KiB, and 16 if of 4 MiB.
The device has one queue, so what counts is how many bytes are in it.

## The design that we recommend

1. **Keep one log.** A second would complicate recovery, and share the same queue.
2. **Give the fair share only to copies that are late.** While remote entries are less than some seconds behind, copies get just their window. A slow spell then delays remote readers, and appends take tens of milliseconds and not seconds.
   Past that bound, the fair share returns, and holds appends back as it does today.
3. **Put indexes, compaction and the freeing of segments under the same window,** in pieces of 512 KiB or less.

Deleting the fair share would be simpler, and was not done: under a lasting overload, copies would fall behind without bound, and retention could overtake them.
No design lets appends never wait on a disk that is too slow for all three regions' entries. Only fewer bytes can, by compression or by fewer copies.

To time a disk on such a VM, keep all files under 8 GB, or run a plain writer of the same size first.

## Wrong guesses

- That the prototype had lost, and that one of three changes was to blame.
- That only new blocks were slow, so that recycling would avoid it. Overwriting 12 GB is slow too.
- That writes of 4 MiB have less bandwidth than those of 512 KiB. Another VM had the opposite.
- That ext4's journal was the cause. This filesystem has none, so what a journal costs is unmeasured.
