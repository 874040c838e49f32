# BUG-369: many readers from bookmarks starved

2027-01-02. Severity: high. Status: **fixed**.

**How it showed.** Among thousands of readers on a busy machine, one read waited 89 s. In the simulator, 600 reads of 400 KB behind slow links were sent nine times over, and 39 had ended well after two minutes.

**Causes.** A read whose page was only queued was taken for lost, and sent to the next replica, so several served it. The queue can be the link's, since each of a client's cursors had a window of at least 128 KiB,
or the replica's. And a reader that is a second behind is a replay, for which the scheduler may leave less than its shards gain.

**Fix.**

- A read is not repeated while its node is still delivering large pages of reads that were sent no later. There are only so many of those, so a read that really is lost is still repeated.
- A client's cursors that are behind, and get little, share 16 MiB of window. Each can always have one page on its way.
- A replica tells a queued reader each second that it still waits, if the queue has moved. An earlier attempt did only this, and failed, because the reminders waited behind the pages.
- A replay that is slower than twice its stream's growth is served like a tail until it has made that up (`reads/pace.rs`). Exempting every short read would have broken `replays_take_what_appends_leave_of_a_link`.

**Tests.** In `backlogs.rs`: `queued_reads_are_served_once` (mutant 569), `a_read_stays_in_a_queue_that_moves` (1280) and `readers_catch_up_though_the_scheduler_leaves_them_less_than_is_appended` (1281). Each fails with its mutant.

**Cost.** A replay can now take as much of a node as two tails of its shards, whatever that does to appends. A read that is lost while earlier ones are being answered is repeated later. No message has changed.

**What is left.** A replay from the bucket has no least speed. An SDK of 0.3.0 gets only the replica's half of the fix.

**Very slow disks,** 2027-01-08. From disks of 0.5 MB/s or less, 150 reads of 400 KB all failed with `Unavailable`. Reminding the reads at the disk had let 40 end well at 0.5 MB/s, and none at 0.4. It took four more changes
(`reads_end_well_from_very_slow_disks`). The figures are the reads that ended well at 0.4 MB/s, and how many times their bytes were sent, with each added to the last:

| Change | Ended well | Sent |
|---|--:|--:|
| A reminder (`Nearer`) counts as progress against the reader's timeout | 144 | 1.23 |
| The disk gets no more tails' reads than it finished in the last 100 ms, from 4 to 64 | 150 | 1.49 |
| A read that has moved on cancels itself at a node that reminds it, and a long read gets no large first page | 150, but 19 under one salt of four | under 1.1 |
| A read keeps its place when the lane's replicas change, as they do every few seconds on such disks | 150 | under 1.1 |

Sharing one page's bytes among the reads at the disk, in place of the second change, let only 8 end well.

`queued_reads_are_served_once` then sent 1.11 to 1.14 times its bytes. Ties between replicas went by the cursor's number, which steps evenly, so 87% of the pages came from one. They go by a hash now.
Waiting longer for a delayed page had taken 1.14 to 1.11, and treating a repeated read's page as old changed nothing.

**Review.** An independent review reran the case that first showed it, 1,000 polling readers on real processes, unchanged, with release builds on four cores. From 5 s after their pause they ended 952 to 994 reads a second, so it did not show.
That was one run, and the case depends on noise. It was not run there without the fix. From reading, the shared window and the wait for earlier pages leave every cursor a page, and hold up no read for ever.
