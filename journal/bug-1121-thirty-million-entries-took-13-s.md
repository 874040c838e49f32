# BUG-1121: a backlog of 30 million took 13 s to read

2027-01-02. Severity: medium. Status: **partly fixed**.

**Kind.** Slow heals.

**What happens.** A backlog of 31 million entries was readable 13 s after a heal, not 5, on 27 shared four-core servers a region. On nine a region under live load, 23 million take about 20 s, where a bare copy of the bytes takes 15. On one large machine, 30 million take 5 to 6 s.

**How to avoid it.** Allow for it. Local appends and reads go on meanwhile.

**How it showed.** [An audit](audits-before-0.5.md) ran `sennit bench` once on `542890a`, with three regions of four real nodes on one quiet machine of 32 cores. Logs were in memory, and links had 150 ms round trips and no limit.
Two regions wrote 600,000 entries a second of 200 bytes, on 400 shards picked by Zipf 0.99, while the third was cut off. That left it 30.1 million behind. The load fell to 31,000 a second just before the heal.

The first remote entry came after 0.63 s, and the last after **13.2 s**, where 5 are promised. Nothing was lost. Meanwhile the p99 of appends was 13 ms, and of local deliveries 21 ms, about twice what it had been.

**The cause** is not known. The promise assumes hardware that can carry 6 GB in 5 s, and here one machine did the work of twelve servers, their links and the readers. But deliveries ran at 3 million a second, fell to 1 million for three seconds,
and ended at 6 million. So the processors were probably not the only limit. Readers wait for the slowest lane, which makes the hottest lane and the pacer the first suspects.

The simulator shows that the pacer can do this alone. On links, disks and processors with no limit, 300 MB drain in 2.6 s under a steady jitter of 5 ms, but in 6.5 s if that jitter begins 1.3 s after the heal.
That is what is left of [BUG-393](bug-393-the-pacer-takes-jitter-for-congestion.md): the pacer learns a machine's noise only once it has cut its rate to 2 MiB a second. A catch-up that makes the processors busy brings such jitter with it.

The same run on `f19182b` took 14.1 s, and we read the pacers' gauges twice a second. The senders were allowed over 230 MB/s each. But three of the four receivers' pacers fell below 25 MB/s, one of them twice, and took two seconds or so to recover,
while a seventh to a quarter of the processors' time was idle. So the pacer was a limit on real nodes too. We do not know how much of the 14 s it explains.

**The test.** `jitter_that_begins_in_a_catch_up_does_not_make_it_late` in `testing/sim/tests/sim/slow_heals.rs` showed that limit, and now passes. `open_bug_a_backlog_takes_most_of_the_spare_bandwidth_though_delays_change_each_second` shows what is left. The run itself needs about 60 GB of memory. To repeat it, change `testing/workloads/split.toml` to `rate = 615_000`, `shares = { east = 20, central = 20, far = 1 }`, four readers, `retain_bytes = "3GiB"` and `dir = "/dev/shm"`.
Let the split last 54 s, and give the load a `curve` that is at a twentieth except for 50 s within it.

**What is left.** Shipping has been rebuilt since those runs of 0.4.0. [On separate machines](470-the-full-load-on-separate-machines.md#the-last-series) it reads about half as fast as it does with no pacer, and those machines could not meet 5 s either way.
A delay that lasts a second passes for a queue, and a backlog then gets a quarter of the spare bandwidth. [Two cures were tried](481-a-delay-that-is-not-our-queue.md).

**On separate machines** the main cause was that a few nodes had most of the sending ([930](930-where-a-heal-waits.md)). A backlog now [moves to an idle holder](931-a-backlog-moves-to-an-idle-holder.md), which `a_backlog_leaves_a_source_whose_card_is_slow` and mutant 1121 test.
