# A change of bucket was believed

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | Critical: lost data |
| Status | Fixed |

**How it showed.** After an incomplete `admin set --bucket --copied`, `status` said that the bucket had everything, and deleting the old one lost entries. It said the same after a power cut in the middle of a move.
Under load, an order without `--copied` was sometimes accepted just as the region first evicted.

**The cause.** Nothing compared the new bucket with the log but the scrub, which takes hours. The check for only copies used inventories that were a moment old, and nodes went on evicting until they heard of the change.

**The fix.** Whenever a head takes over a lane, or finds a new marker, it lists each stream's objects and looks for every record that their names leave out. Until then its uploads count as behind. A copy that lacks the newest
objects is also [an old copy](bug-332-the-marker-did-not-identify-a-bucket.md). Before it accepts a move, the epoch lane's head has every node pause eviction, and judges by inventories that were taken after that
([O11](../docs/PROTOCOL.md#object-storage)). A node resumes only once it has the head's settings.

**The tests.** `a_missing_object_is_not_forgotten_in_a_power_cut_or_a_move`, `nothing_is_evicted_to_a_bucket_that_the_region_has_left`, and mutants 533 and 620.

**The cost.** Each change of head lists the lane's objects: one request for each thousand, with all of a stream's names in memory at once. A move pauses eviction for 10 s. Inventories have two new fields at version 5.

**What is left.** A listing does not show an object that was copied with damage; the scrub finds that. There is no pause until an upgrade is finalized, and a node that restarts in the middle of a move forgets its pause.

**Review.** An independent review read the pause and the listing, and ran the three reproductions again. It found no fault.
