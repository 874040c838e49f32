# BUG-3410: a growing window passed for a slow path

2027-01-09. Severity: low. Status: fixed.

**How it showed.** In the simulated model, the p99 of remote delivery was 211 ms, against a limit of 150. Four other salts gave 143 ms or less, so it took a rare schedule.

**The cause.** A session began with a window of 16 KiB under a rising load, and its records were late while that grew. The node blamed the path, and pulled through a third region for a second, which added a crossing.

**The fix.** For 500 ms after a window that had run out grows by half or more, the session counts as held back by its own node (`ship/inflow.rs`). On a slow path the window soon stops growing.

**The cost.** A path that is slow is left no sooner than 500 ms after its window last grew that much.

**The test.** `the_model_meets_its_latency_targets_with_no_failover`, unchanged.
