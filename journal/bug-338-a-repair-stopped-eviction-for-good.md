# A repair of the bucket stopped that stream's eviction for good

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | High: the disks fill, and appends are then refused |
| Status | Fixed |

**How it showed.** The bucket lost one object, and the region replaced it from a disk. `status` was healthy again, but nothing of that stream was ever evicted.

**The cause.** Only the lost object's directory named the objects just before it. Its replacement named the lost object, so a search for those records ended in a listing.
A node evicts nothing that it finds by listing, and it evicts the oldest records first.

**The fix.** A replacement names the object that ends just before it, and the way to that one. It does so even if the lost object's directory can still be read, since that may go next.

**The tests.** `eviction_goes_on_after_an_object_with_children_is_replaced` and `eviction_goes_on_after_a_replacement_though_the_object_before_it_has_a_twin`, which catches mutant 538.

**The cost.** One more search for each replacement. No format changes.

**What 0.3.0 repaired.** Those replacements name only the lost object. But the lane committed some object that ends just before it, so if a listing has exactly one, and that is no replacement, a node now evicts on the strength of it.
It is the committed one, unless the bucket has lost that too. The test is `what_lies_before_a_replacement_of_0_3_0_can_be_evicted`, on an imitated repair.

**What is left.** If an upload that was given up has left a second object that ends there, the stream stays stuck until retention passes those records, or the region moves to a new bucket. By reading, the fix of [BUG-1045](bug-1045-an-uncommitted-replacement-ended-a-repair.md) has since mended that.

**Review.** An independent review lost nine other sets of objects, and eviction went on after each repair (`eviction_goes_on_whichever_objects_are_replaced`). A replacement of the old kind is still made if the object before is away at the time, and is
later put back. Its records can then be found only by listing, as with one of 0.3.0.

A second review ran the reproduction again after the change to eviction, and it passed.
