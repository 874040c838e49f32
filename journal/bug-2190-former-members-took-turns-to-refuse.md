# BUG-2190: former members took turns to refuse a copy for ever

2027-01-08. Severity: high (outage). Status: **fixed**. No release had it.

**How it showed.** Seed 83000517, one of 1,005 new ones. A lane of one replica moved four times in a few seconds. Its new member never copied the other region's stream, so its region admitted nothing more.

**Cause.** A copy that lacks admitted records prefers nodes of its own region. Three former members each had an early part of the stream, and each refused and named other holders.
A refusal was forgotten before the other two had given theirs, so one of them always ranked first.

**Fix.** A node outside the lane that names other holders is passed over for long enough that every other node, and then the origin, can be asked.

**Test.** Only that seed, in `regressions.txt`. It needs a script, and the fix has had no review.
