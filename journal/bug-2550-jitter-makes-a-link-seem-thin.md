# BUG-2550: jitter made a fast link seem thin, and paused a catch-up

2027-01-08. Severity: low. Status: fixed. It was in no release.

**How it showed.** In the simulator, with 5 ms of jitter, 100 MB took 7 to 10 s to drain in 4 schedules of 12. The others took 1 s.

**Cause.** A node's first burst after a split is about 30 kB. Jitter spread it, so the node took its links for thin. On a thin link, any delay over 5 ms pauses backlogs in both directions, so no later burst put that right.

**Fix.** That rule is not used by a process that has ever taken in 6 MB a second. One that has always had less can still be misled, and then sends its backlog at the rate for live records.

**Test.** `jitter_in_a_first_burst_does_not_pause_a_busy_nodes_backlog`.
