# BUG-5207: unlike declarations sell a seat twice

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs moved a deployment from a home to owners, one region first, and both regions sold the same 20 seats. It also stalled an undeclared update while a second region was added and became the home, and both sold one seat.

**Cause.** Only a replica that declared a home read `_home.TOPIC`, or wrote it. And the lack of other regions was checked before `decide`, with nothing to fence the append.

**Fix.** An undeclared update has a guard that its lane refuses once it has admitted a region which the replica did not know of. A new home waits for all that each region wrote before admitting its claim, so it has every update that passed.

A region with owners, or with updates that commute, records that in `_home.TOPIC` before its first update, and then reads the log. Either it finds a home's claim, or its record came before it admitted the claim, and the claimant's round trip brings the record.
So one of them is always refused, and only the home waits. The first fix left this out, in the belief that recording needs a round trip.

An independent test of that found that the log's name was too long for a topic of 244 bytes or more. It is now cut to 249.

**What no fix can do.** Owners in one region and `commutes` in another miss each other if each is first used before the other's record arrives. Both promise to go on in a split, where neither can tell that from a like declaration.
Replicas that start later are refused. It does harm only if `commutes` is untrue, which Sennit cannot check in any case.

**With other features.** A retired region's records do not count, and nor do those of a deleted topic. A restore keeps the log. With a region down nothing new waits, and on a full disk the record is refused as the update would be.

**Cost.** Every declaration needs the grants to read and append to `_home.TOPIC`, and a change of kind needs that topic deleted. A region's first update makes one more append. An undeclared update has one more guard on each shard, so it may name up to 16 fewer keys than 256.

**Test.** `state_regions::an_undeclared_update_that_outlasts_the_adding_of_a_region_is_refused`, `owners_are_refused_outside_a_recorded_home` and the two that follow it, [`sdk/a_paused_update_outlives_the_adding_of_a_region.py`](../testing/reproductions/sdk/a_paused_update_outlives_the_adding_of_a_region.py),
and [`sdk/mixed_declarations_sell_a_seat_twice.py`](../testing/reproductions/sdk/mixed_declarations_sell_a_seat_twice.py). With `later`, that script's set-up needed the home's first update to pass, and now takes its refusal.
