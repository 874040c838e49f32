# BUG-3113: a region that lagged repeated a retired region's group

2027-01-09. Severity: critical (duplicated results). Status: **fixed**.

**How it showed.** An independent test of the runbooks found it on real processes. A member in a new region, which was still copying, took over from a retired home, and repeated 300 of 401 entries. So did a lagging survivor after `--accept-loss`.

**The cause.** A round trip counted a retired region as heard at once, however little of it had arrived. Kafka's groups, `group move` and trims behind snapshots use the same round trip.

**The fix.** The survivors answer for a retired region. The round trip goes to all of them, and ends once this region has admitted every entry of the retired one that their records had.

**The cost.** A takeover from a retired home waits while any survivor is out of reach, unless it is forced.

**The test.** `a_retired_regions_group_is_taken_over_only_with_the_commits_that_another_survivor_has`.
