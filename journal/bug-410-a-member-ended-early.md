# BUG-410: A member with an end could stop before it, after a commit whose outcome was unknown

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** By reading, and then in the simulator: the member's entries ended with an order left. Nothing was skipped for the group.

**The cause.** Such a member takes a new id, which owns nothing (G3). It ends once every shard has a live owner. It then read a late record of its own former id, and took that for one.

**The fix.** A member remembers its former ids for as long as a plan names them, and never counts them as alive.

**The test.** `a_member_does_not_end_because_its_own_former_id_seems_to_own_its_shards`, which failed before the fix. Mutant 610.

**The cost.** None.

**What is left.** Another member cannot tell, so it may end while such an id still owns shards. Their member then gets them again.

**Review.** An independent review saw mutant 610 caught. Two of the guide's Rust workers, which have an end, finished all 3,000 orders through an outage of 36 s.
