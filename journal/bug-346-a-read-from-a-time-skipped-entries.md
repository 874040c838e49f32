# BUG-346: a read from a time skipped entries after a failover to a slower clock

2027-01-02. Severity: medium (wrong answer). Status: **fixed**.

**How it showed.** In the simulator, a lane's head was replaced by one whose clock was two seconds slower. Reads from some times then lacked up to ten entries with that time or a later one,
against promise 13. No clock had stepped.

**Cause.** The client bisects a stream's records by their times, which were simply each head's wall clock, and so could go back.

**Fix.** A record's time is now no earlier than the last one's (`record_time`), across failovers, restarts and restores, and when a clock steps back.

That holds for a difference of up to five minutes. Without a limit, one head whose clock was a year fast would give its lane that time for a year, and every read from a time, and the lag in `status`,
would be wrong for as long. So over a larger difference the time does go back, and from then on each record also has the *peak* that it went back from. The client bisects by the later of the two, which bounds every entry so far.
A header cannot gain a field, so the peak is in the 22 high bits of the time, which were zero, and is rounded up by at most 35 minutes. Until an upgrade is finalized there is no peak, and time stands still however large the difference.

The times of records that 0.3 wrote may go back with nothing to say so. So every record of version 5 has a peak, if only one in 1970, whose lowest bit says whether all before it have one too.
The client reads all of its shards' entries among the records that have none, and bisects only the rest.

**Tests.** `a_read_from_a_time_skips_nothing_after_a_failover_to_a_slower_clock` and the like in `testing/sim/tests/sim/clocks.rs`, and mutants 546 and 774. Seeds no longer excuse any clock.

**Cost.** In a cluster that began before version 5, each read from a time first replays what its shards had before the upgrade was finalized, from the bucket if need be, until that is trimmed. A header grows by a byte.

After a head with a slightly fast clock, the lane's entries all have one time until the next head's clock has passed it. Meanwhile `status` understates that lane's lag. At protocol version 4 that holds for any fast clock.
After a very fast one that most nodes shared, a read from a time before the peak searches from that head's records, and fails as trimmed once they are gone. For a clock that was a year fast, that lasts a year: use another kind of start.
That is [BUG-631](bug-631-a-very-fast-clock-stops-reads-from-a-time.md). Times end in the year 2109.

**What is left.** An SDK of 0.3.0 still bisects the old records (`open_bug_an_sdk_of_0_3_skips_nothing_among_records_that_0_3_wrote`). If old records are trimmed or lost, only the time of the last, or of the next, is known. A read from a later time than that is not told of a fast clock's entries among them, since nothing records those.

**Review.** Of the first half only: an independent review saw the test fail with mutant 546, and found the seeds' new excuse narrower than the old. It found no other case by reading.

A second review followed the peak through the code. It is split off as a header is decoded, so retention, keys, entries' times, buckets and restores never take it for a time. But it reached clients of 0.3 ([BUG-630](bug-630-a-client-of-0.3-took-a-peak-for-a-time.md), fixed).
On real processes, the command line of 0.3.0 appended, read, followed, read from a time and used a group, before and after an upgrade was finalized, and after the clocks had stepped back.

A third review, by reading, found no fault in the replay of old records. It needs the bucket if they are evicted, so on an upgraded cluster even a read from a recent time then waits while the bucket is down.

**Closed on 2027-01-08.** No program of 0.3 can take part in a cluster any more, and no node runs at version 4 ([journal 210](210-one-version-on-the-wire.md)). Records that 0.3 stored are still replayed, and not bisected.
