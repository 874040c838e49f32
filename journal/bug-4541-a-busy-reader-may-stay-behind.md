# BUG-4541: a busy reader that fell behind could stay behind

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** At 3 million a second on [separate machines](790-the-full-load-on-unequal-machines.md), the reader of the hottest shard needed 93 MB/s. In all three regions it lost about 0.3 s in each second, until retention overtook it.
A reader of a hot spot's shard fell 15 s behind at 40 MB/s. In six runs of a hot spot, generators that needed 60 MB/s received 71 to 87 on average, and one 108. Each entry was still delivered once.

**Causes.** The simulator showed three, with round trips of about 5 ms and a cache of 8 MiB. Which of them struck on those machines was not recorded. A read from the disk gets one page for each job, so its speed is a page's size over a job's time.

| Cause | Fix | Before | After that fix |
|---|---|---|---|
| A renewal changed a read's window, and not its pages' size. A read that began with nothing lately received kept to 32 KiB, or one record. | A renewal sets both. | A reader of 40 MB/s that began 2 s behind lost 0.43 s in each second. | It caught up within a second. |
| A page had at most 512 KiB. With jobs of 20 ms, that is less than a stream of 30 MB/s gains. | A tail that is behind gets up to 2 MiB, and still at most a quarter of its window. | After a pause, a tail of 60 MB/s got 44 to 58. | It got 134. |
| Entries behind a reservation counted against the cursor's limit. That is 16 MiB at most, or about a third of a second of the hottest shard. With slower atomic appends than that, the cursor never stopped looking ahead. | Held entries have room for twice the limit more. A search could already fill four times the limit. | It was sent 2.03 times what it read. | Under 1.1 times. |

**Wrong guess.** We had blamed the cursors that leave and join subscriptions. With a head paused every two seconds, those repeated a tenth at most.

**What is left.** A reservation that outlasts three times the limit still doubles what is fetched. A cursor still has one job at the disk, and reads from one replica.
On [overloaded machines](875-where-the-time-goes-on-81-machines.md#did-3-million-hold), the hottest readers still fell up to 22 s behind, though they regained ground.

**Tests.** One for each cause, in `testing/sim/tests/sim/hot_readers.rs`.
