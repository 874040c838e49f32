# BUG-684: eviction stopped after losses in the bucket

2027-01-03. Severity: high (a disk fills). Status: fixed.

**How it showed.** In seed 73006203 a bucket lost a stream's objects. After the repairs `status` was healthy, but one node evicted nothing more of that stream.

**The cause.** Records 74 to 240 had been replaced, and their replacement named a lost object of 154 to 161. Records 21 to 73 had a replacement that no directory named, so only a listing found it.
The scrub called it intact, which ended the repair, and a node evicts nothing that it finds only by listing.
[BUG-1045](bug-1045-an-uncommitted-replacement-ended-a-repair.md)'s fix caught such an object only if it ended just before the *lost* one.

**The fix.** A listed object is only a stand-in if it reaches any object that the search came through, or an accepted loss. Its records then count as lost until the lane commits a replacement, which names all the objects before it.
Any other listed object is followed by one of those, or by a loss. What a node may evict has not changed.

**The tests.** `a_replacement_that_is_not_yet_committed_ends_no_loss_before_a_longer_one` is the seed's case. `repairs_in_any_order_leave_nothing_that_only_a_listing_finds` tries 400 mixes of losses, acceptances,
and replacements that are committed or abandoned. Both failed without the fix. Mutant 884. That seed passes with this change alone, and so does 74003883, which failed in the same way.

**The cost.** One more object may be uploaded again in a repair.

**Review.** An independent review saw planted bugs 884 and 1245 fail their tests. It ran 200 new seeds of lost objects, and 61 in which 486 losses were accepted, and none failed.
The scripts demand more of the reader than the seed did, but no node evicts in them. That eviction goes on is left to the seeds.
