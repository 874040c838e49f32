# BUG-652: a torn lane that waited kept its region from stopping

2027-01-02. Severity: high. Status: fixed. BUG-350's fix caused it, so no release has it.

**How it showed.** With BUG-650's fix, `a_region_stops_if_only_the_replicas_of_one_lane_are_restored` failed. A cold start on torn snapshots takes the same path.

**Cause.** Only a serving lane compares its log with the other regions' copies, and a torn lane now waited. So the region did not stop, though another had what it had lost. Its other lanes went on acknowledging appends, which would be lost once it was overruled, stopped and retired.

**Fix.** If a living region holds more of the lane than its best log, C10 does not hold the lane back. It opens, and finds in the same step that the region must stop (C7).

**Test.** That one, `a_region_stops_for_another_that_has_what_its_one_torn_lane_has_lost` in `testing/sim/tests/sim/torn_snapshots.rs`, and planted bug 852.

**Cost.** None beyond what 0.3.0 has: the region stops.

**Review.** An independent review only read the fix, and found nothing.
