# BUG-3604: a seed's check began during a stall, and a seed that spun was not named

2027-01-09. Severity: test. Status: fixed.

**How it showed.** On 0.5.0, seed 91001258 said that an acknowledged entry was missing. An independent reading traced that: nothing was lost.

**Cause.** The check reads every region 2 s after the faults end. But a heal does not end a stalled connection, so one fault was still going on.

**Fix.** The check waits for the last stall's end, and then allows the same 2 s. A campaign also fails any seed that gives no verdict in 15 minutes.

**Test.** `a_seed_that_never_ends_is_named_and_fails`. The seed itself has another schedule now.
