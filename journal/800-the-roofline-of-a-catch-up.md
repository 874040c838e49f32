# 800: The roofline of a catch-up

2027-01-10. Status: measured. Code: `flow/copy_window.rs`, `link/src/stripe/reassembler.rs` and `storage/src/span/first_postings.rs`. The probes and switches are in the commit "apparatus: probes and switches for a catch-up".

**30 million entries still take over 5 s on one machine: 5.3 s at best.** [726](726-the-start-of-a-catch-up.md) suspected the readers, and was wrong. The limits are the first second, and each node's threads for bulk and for the log.

## Where the time goes

These are single runs on 32 cores with tmpfs, on hosts that withheld under 0.4 cores. None had a violation. All are from before the reads in place and the fix of BUG-4551.

| `catch-up-full` | Seconds | Longest stall, ms | A node stores, GB/s | Its bulk thread | Cores in all |
|---|--:|--:|--:|--:|--:|
| As it was | 5.69 | 129 | 1.0 to 1.1 | 80% | 22 |
| Links between regions open and use eight connections at once | 5.32 | 142 | 1.1 to 1.2 | 90% | 23 |
| And copies may add 8 ms to a write, and feeds read three times as far ahead | 5.33 | 127 | 1.25 | 85 to 91% | 25 |
| Only the last two, with BUG-4550's fix | **8.21** | **3,031** | 1.15 to 1.2 | 87 to 94% | 25 |

The last was [one reader that stopped](bug-4552-a-reader-stopped-for-three-seconds-in-a-catch-up.md). Its copying ended at about 5.3 s too.
The first row was on another host than the next two, so their difference may be the host's.

Each of the four nodes stores about 5 GB. Records begin to come at 0.55 s, and reach full speed at about 1.3 s, so the start costs 1.05 s. That leaves 3.95 s, or 1.27 GB/s.

| Limit | How we know | Rate | 30 million would take |
|---|---|--:|--:|
| A node's one thread for bulk | 90% busy at 1.2 GB/s | 1.3 GB/s | 4.9 s |
| One file that grows in tmpfs | A loop of 2 MiB writes, on an idle core | 1.4 to 2.0 GB/s | 3.6 to 4.6 s |
| The same, allocated beforehand | The same | 3.3 to 5.3 GB/s | |
| The machine | 25 of its 32 hardware threads at 1.25 GB/s | About 1.5 GB/s | 4.4 s |
| The hottest reader's thread | 66% busy at 1.6 million a second | 2.1 to 2.4 million | About 4.3 s |

So four limits lie within a fifth of the present speed, and a margin needs most of them moved. The next steps are a second thread for bulk, which the apparatus has and nobody has timed, and the next segment allocated ahead of its writes.

Over a round trip of 1.5 s, the first entry comes after 3.5 round trips, as it does over 150 ms. By reading, connecting, the greeting and the pull take three behind a proxy such as the lab's, and two without one. We changed nothing there.

## What was built

| Change | What it gains by itself |
|---|---|
| [The window for copies goes by the disk's best recent speed](bug-4550-a-pause-of-the-disks-thread-shrank-the-window-for-copies.md) | In the simulator, 100 MB on a disk that pauses take 1.0 s, and took 3.0 s without it. In `catch-up` the window is 5 to 6 MB. |
| A striped link's chunks of 32 KiB or more are read into place | On loopback, a receiver takes 0.31 to 0.33 s for each GB of 64 KiB chunks, against 0.36. Those are means of eight runs in turn, whose ranges overlap. Chunks of 20 KiB gained nothing. |
| [A page lists only the chunks that it needs](bug-4551-each-page-listed-the-rest-of-its-extent.md) | 50,000 entries of a quarter of a lane's shards take 7 ms against 28 to 39 from an open segment, and 22 to 24 ms against 25 to 36 from a closed one. |

## What lost

A link that had been busy before a cut invited its other connections before it was used (4ac83fd2). With that, and all eight in use at once, a node stored 105 and 380 MB in the second and third half seconds, against 100 and 325.
That is about 0.05 s, so it was reverted. All eight in use once 2 MiB had queued left `hot-shard`'s first second at a remote p99 of 262 ms. Its other seconds had 137 to 143.
A connection of the lab carries 110 MB/s over 150 ms, and the hot spot needs 176. About 10 MB are in flight before any queue shows at the sender, which by estimate is most of that excess.

## Local entries behind a backlog

A local entry comes after all that is admitted, so it waits for as long as its reader is behind. Admission follows the slowest lane, and speeds up when the others have finished.
In the last run above, it went from 69 to 98% of the epochs in half a second. The hottest reader then took 2.1 million a second, which is about all that its thread can, and its local entries waited 65, 172, 369 and 453 ms in successive half seconds.

That is probably the stall of 0.5 to 0.9 s that `catch-up` has had with 16 lanes. **We did not reproduce that one, and it is not fixed.** Two quiet runs took 3.0 s, and stalled for 116 and 324 ms. In the second an append took 203 ms.
If this is the cause, the pacer's floor only makes it likelier, and any faster copying will too.

| Option | Why it was not built |
|---|---|
| Admit no faster than the region has copied | It can double the wait of every fast reader when one lane is late. |
| Hold admissions for readers that are behind | One slow reader would hold up the region, unless the hold were bounded. It also needs a new report from every replica. |
| Give the load tool's readers a thread for their sockets | It would change the scene, and not the product. |
