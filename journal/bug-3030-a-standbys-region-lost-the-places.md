# BUG-3030: a standby's region lost the group's places while the home was away

2027-01-09. Severity: critical (duplicated results). Status: **fixed**.

**How it showed.** An independent test of expiry found it on real processes. The home was away for longer than the retention. A forced move then failed with `Expired`. A standby that restarted from `oldest` created the group again, and worked beside the home with no warning.

**The cause.** Only the home's members stored plans. And an expired group began again at generation 0, whose commits a home in a later generation ignores.

**The fix.** A member whose region may not work repeats the plan once none has come for 7 s. An expired group goes on in the generation that the catalogue has. After the heal, such a plan can be the last in the home's order, and what follows its place can have expired. A load then reads all that is left, and counts the group as expired only if no plan covers the loss.

**The cost.** A heartbeat and a plan every 7 s from a region that stands by and hears nothing.

**The test.** `a_standby_keeps_its_groups_places_while_the_home_is_away_for_longer_than_retention` and `a_standbys_late_plan_does_not_make_the_homes_places_seem_expired`.
