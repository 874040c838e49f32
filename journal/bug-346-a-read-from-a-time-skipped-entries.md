# BUG-346: a read from a time skipped entries after a failover to a slower clock

2027-01-02. Severity: medium (wrong answer). Status: fixed for clocks that are within five minutes of each other.

**How it showed.** In the simulator, a lane's head was replaced by one whose clock was two seconds slower. Reads from some times then lacked up to ten entries with that time or a later one,
against promise 13. No clock had stepped.

**Cause.** The client bisects a stream's records by their times, which were simply each head's wall clock, and so could go back.

**Fix.** A record's time is now no earlier than the last one's (`record_time_ms`), across failovers, restarts and restores, and when a clock steps back.

That holds for a difference of up to five minutes. Without a limit, one head whose clock was a year fast would give its lane that time for a year, and every read from a time, and the lag in `status`,
would be wrong for as long. An exact search would need the highest time so far in each record's header, which cannot gain a field, or else a read of the whole stream.

**Tests.** `a_read_from_a_time_skips_nothing_after_a_failover_to_a_slower_clock` in `testing/sim/tests/clocks.rs`, and mutant 546. Seeds now excuse only a stream whose times went back by over five minutes.

**Cost.** After a head with a fast clock, the lane's entries all have one time until the next head's clock has passed it. Meanwhile `status` understates that lane's lag.

**What is left.** Clocks that differ by over five minutes (`open_bug_a_read_from_a_time_skips_nothing_after_a_failover_to_a_clock_that_is_an_hour_slower`), and records that 0.3 wrote.

**Review.** An independent review saw the test fail with mutant 546, and found the seeds' new excuse narrower than the old. It found no other case by reading.
