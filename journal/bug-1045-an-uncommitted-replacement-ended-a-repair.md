# BUG-1045: a replacement that was not yet committed ended a repair

2027-01-02. Severity: high (a disk fills). Status: fixed.

**How it showed.** In seed 1675 the bucket lost two objects in a row. `status` became healthy again, but one node evicted nothing more of that stream.

**The cause.** The later object was replaced first, and its replacement named the lost one. So the earlier object's records could be found only by listing. The scrub listed them just after their own replacement
was stored, found that, and called them intact. The head then saw no need to commit it. A node evicts nothing that it finds only by listing.

**The fix.** Such an object is only a stand-in, so its records count as lost until the lane has committed a replacement. That also mends what was left of [BUG-338](bug-338-a-repair-stopped-eviction-for-good.md), by reading: there an abandoned upload made the listing unsure.

**The test.** `a_replacement_that_is_not_yet_committed_ends_no_loss`, and mutant 1245. The seed passes.

**The cost.** While one object is lost, the one before it may be uploaded again, if it is a replacement or has a twin.

**Review.** An independent review lost up to four objects in a row, three times in each of 16 seeds, and cut heads' power during the repairs. Each ended with nothing lost and nothing found only by listing.
An operator who accepted the loss of the next object, however soon, did not give up the stand-in's records.
