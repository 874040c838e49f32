# BUG-393: the pacer took jitter for congestion

2027-01-02. Severity: medium (late). Status: fixed. What is left, below, is part of [BUG-1121](bug-1121-thirty-million-entries-took-13-s.md). Code: `scheduler/pacer.rs`.

**How it showed.** In the simulator, 100 MB drained in 1.1 s with no jitter, 6.4 s with 2.5 ms, and 7.3 s with 5 ms.

**Cause.** Any one reading above the target cut the rate, and to 4/5 of a use that dips whenever a feed waits for credit. The rate then stayed low for the next catch-up too.

**Fix.** A reading of up to ten times the machine's mean noise counts only for what has stood for five ticks, less that mean, and it cuts the rate by half at most. A larger one counts at once, as before.
After two seconds with no queue, unused class 4 goes back to its first rate. The three cases now take 1.3, 1.4 and 1.8 s.

**Test.** `jitter_does_not_slow_a_catch_up` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 593.

**Cost.** On a noisy machine, class 4 gives way to a small queue 80 ms later.

**What is left.** Noise is measured only while class 4 uses under 2 MiB a second. So jitter that begins in the middle of a catch-up still cuts the rate to that, before it is known for noise.

**Review.** An independent review gave a pacer the most noise that it can learn, and then a full link. It still gave way, with a queue of 21 to 68 ms, where a quiet one keeps under 30 (`a_pacer_that_has_seen_the_most_noise_still_gives_way_to_a_queue`).
