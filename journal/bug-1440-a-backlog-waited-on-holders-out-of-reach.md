# BUG-1440: a backlog waited on holders that the other region could not reach

2027-01-03. Severity: medium (outage). Status: fixed.

**How it showed.** By reading, while tracing [BUG-685](bug-685-entries-waited-in-a-partial-split.md), and then in a script. A node joined a lane during a split, and only its links came back. The other region got nothing in the 20 s that the script waited.

**The cause.** A new member has no old records, and sends a receiver to their holders. It fetched them itself only if they were few, or if the controller had marked every holder as cut off.
That is done only when no member of a lane reaches a region. So the receiver went back and forth between a member that answered and holders that did not.

**The fix.** If a holder is silent while another node answers, the receiver says so in its pulls until it has caught up. A member with room then fetches the records from its peers, and ships them.
The pull already had that flag, for history, so no format changed. A source of 0.3.0 ignores it.

**The test.** `a_backlog_flows_through_a_new_member_if_its_holders_are_out_of_reach`. Mutant 1640. There 100 entries take 1.4 s, and 3,000 take 2.7 s.

**The cost.** If a holder dies or freezes in a heal, its backlog may be copied once more inside its own region, though another holder could have sent it.

**What is left.** A member whose disk is full does not fetch. That has no test.

**Review.** An independent review ran 120 throwaway seeds, with and without the fix, in which the holders came back late. It held when the member was full, nearly full, frozen, or cut from its peers.
A frozen holder made it slower than before: [BUG-1552](bug-1552-a-backlog-waited-on-a-frozen-holder.md), now fixed.
