# BUG-5207: unlike declarations sell a seat twice

2027-01-10. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Replicas of a state machine that declare their regions differently can both update one key, unless one declared a home and had recorded it before the other's first update.

**How to avoid it.** Give every replica one declaration.

**How it showed.** An independent test of the SDKs moved a deployment from a home to owners, one region first, and both regions sold the same 20 seats. It also stalled an undeclared update while a second region was added and became the home, and both sold one seat.

**Cause.** Only a replica that declared a home read `_home.TOPIC`. And the lack of other regions was checked before `decide`, with nothing to fence the append.

**What is fixed.** An undeclared update has a guard that its lane refuses once it has admitted a region which the replica did not know of. A new home waits for all that each region wrote before admitting its claim, so it has every update that passed.
A replica with owners, or with updates that commute, reads `_home.TOPIC` before its first update, and is refused if another living region has claimed the topic.

**What is left.** Owners and commuting updates are not recorded, so a home that is claimed after such a replica's first update meets no refusal. Nor do owners in one region and `commutes` in another.
To record them, their tokens would need `_home.TOPIC`, and a first update would wait for every region, which those declarations exist to avoid.

**Cost.** An undeclared update has one more guard on each shard, so it may name up to 16 fewer keys than 256. The other two look `_home.TOPIC` up once, and need the grant to read it if it exists. Nothing new is stored, and neither waits for another region.

**Test.** `state_regions::an_undeclared_update_that_outlasts_the_adding_of_a_region_is_refused` and `owners_are_refused_outside_a_recorded_home`, [`sdk/a_paused_update_outlives_the_adding_of_a_region.py`](../testing/reproductions/sdk/a_paused_update_outlives_the_adding_of_a_region.py),
and [`sdk/mixed_declarations_sell_a_seat_twice.py`](../testing/reproductions/sdk/mixed_declarations_sell_a_seat_twice.py), which with `later` is listed as `open`.
