# BUG-5703: an empty new lane stops a region

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A new lane that loses its disks before its first entry stops remote entries, and reads of old shards.

**How to avoid it.** Overrule that lane.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Another way in.** In seed 1731701022 the power failed 3 ms after a founding, and all three members of the epoch lane came back with empty folders. The lane had been placed on processes that no disk had a trace of, so it took them for wiped, and waited for an overrule.
Seed 1731702246 ends in the same wait. A script that cut the power at the first placement did not show it, probably because a clean founding has each node save a promise first.

**Test.** [`growth/an_empty_new_lane_stops_a_region.py`](../testing/reproductions/growth/an_empty_new_lane_stops_a_region.py), listed as `open`.
