# BUG-4541: a busy reader that falls behind may stay behind

2027-01-10. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** On small, overloaded machines, a tail of 40 to 90 MB/s that has fallen seconds behind can go on losing ground, until retention overtakes it. Such tails are also sent up to 1.8 times what they read. Each entry is still delivered once.

**How to avoid it.** Give a reader's machine and its servers twice the bandwidth that it reads, and spread a hot topic over more shards and readers.

**How it showed.** At 3 million a second on [separate machines](790-the-full-load-on-unequal-machines.md), the reader of the hottest shard needed 93 MB/s. In all three regions it lost about 0.3 s in each second, on the least starved generators. A reader of a hot spot's shard fell 15 s behind at 40 MB/s.
In six runs of a hot spot on nine servers, each generator needed 60 MB/s. They received 71 to 87 on average, and one 108. In three earlier runs, of older code on other machines, they received 61 to 65. Twelve nodes on four starved cores sent their readers 1.2 times the payload.

**The cause** was not traced. By reading, a cursor that leaves its subscription after a stall reads again what was on its way, and one that joins gets both its own read and the subscription for a time. A cursor also reads from one replica, which may be a weak one.
