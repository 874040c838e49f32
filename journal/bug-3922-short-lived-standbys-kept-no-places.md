# BUG-3922: standbys that each lived for under 7 s kept no places

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of a cluster's life kept a group's home down for longer than the retention. The other region always had a standby, but each left after 4 s. Joins there then failed with `Expired`, and so did a forced move. Release 0.5.0 does the same.

**Cause.** A standby repeats the plan once none has come for 7 s. Each newcomer counted those from its own join, however old the plan was.

**Fix.** It also repeats a plan that is 7 s older than its own heartbeat, by the heads' clocks. If the home has no members, it first tries to take the group, which a repeated plan would put off.
A home whose clock is ahead delays the first repeat by as much. The member's own wait needs no clock, and stays.

**Test.** `standbys_that_each_live_for_four_seconds_keep_the_places_through_a_long_split` failed without the fix. `upgrades/short_lived_standbys_keep_no_places.py` in `testing/reproductions` has not been run with it.
