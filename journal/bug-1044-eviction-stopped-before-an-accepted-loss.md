# Eviction stopped for good before an accepted loss

2027-01-02. Severity: high (a disk fills). Status: fixed. It was never released.

**How it showed.** In seed 70004459 a node evicted nothing more of one stream.

**The cause.** It held some records from before an accepted loss, whose object only the lost one had named. A node evicts oldest first, and nothing that it finds only by listing, since the lane may not have committed that.
A replacement ends the need for a listing, but an accepted loss gets none.

**The fix.** A listing will do if the object that it stands in for is accepted to be lost. Readers and restores already go that way, and a listed object is still checked to be whole and of the lane's log.

**The test.** `what_lies_before_an_accepted_loss_can_be_evicted`, and mutant 1244. Other changes had already moved the seed off the bug.

**The cost.** There, a node may evict on the strength of an upload that was complete and never committed.
