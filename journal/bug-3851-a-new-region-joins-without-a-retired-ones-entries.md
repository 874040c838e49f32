# BUG-3851: a new region joined without a retired region's entries

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of BUG-3701's fix added two regions, and retired the only older one once one of them had its entries. The other then served a topic with 202 of its 1,500 entries.

**Cause.** In `region/epoch/joining.rs`, any older region that was retired counted as copied. Only its epoch lane had to be read as far as a survivor had it.

**Fix.** A retired region counts once readers have its log up to its admission of the new one, as for a living region. Otherwise they must have all of it that any survivor has admitted, and all that the new region can admit.
If no older region lives, every other region must also have lately said what it has admitted. A new connection is not enough, since it comes a round trip before that word.

**Cost.** If all older regions are retired before a new one has copied them, it waits for every other region in the cluster file to answer or be retired. That includes one which is listed and not founded, since a silent region may have been.

**Tests.** `joining::a_new_region_serves_no_topic_until_it_has_what_a_survivor_has_of_a_retired_one`, which failed before the fix, and two mutants 3851. The independent test's script is `upgrades/a_new_region_joins_without_a_retired_ones_entries.py`.
