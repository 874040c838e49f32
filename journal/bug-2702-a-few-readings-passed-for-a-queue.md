# BUG-2702: a few readings passed for a queue

2027-01-08. Severity: low. Status: fixed.

**How it showed.** After changes of timing, a backlog got 0.32 of the spare bandwidth in seed 2 of `a_backlog_takes_most_of_the_spare_bandwidth_with_five_milliseconds_of_jitter`.

**Cause.** The sending region had no appends, so its pacers had one to six readings to judge the jitter by, and put it at 0.1 ms where it was 2. Each reading stayed for several ticks, and so counted as a standing queue.
One node cut its rate to 1 MiB a second, and stayed there for seconds.

**Fix.** While readings are sparse, and there have been fewer than 16, only a delay of over 20 ms is a queue. So a few appends on a quiet node can wait that long as background work starts.

**Tests.** That script, and `a_few_sparse_readings_show_only_a_long_queue`.
