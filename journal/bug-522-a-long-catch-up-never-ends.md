# BUG-522: a catch-up that takes over 8 s begins again for ever

Date: 2027-01-02. Severity: high (outage). Status: open.

**How it showed.** In a review of [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md), in a one-off build of the simulator whose parts had 700 bytes. One seed of 337 never healed.
A catch-up of 3.1 MB reached 2.1 MB in 8 s, and then began again in a new generation, time after time.

**The cause.** No member is waited for longer than `MAX_TRANSFER_WAIT`, even while its parts arrive. The lane then gets a new generation, and a transfer belongs to its generation.
So if a node needs more state than its link carries in 8 s, and no faster node can take its place, those lanes may take no appends. Sixteen lanes of 18 MB need about 300 Mbit/s. That is worked out, and was not run.

**The test.** `open_bug_a_member_is_waited_for_while_its_parts_arrive`.

**A plan.** Let a transfer go on in the next generation if the sender's committed tip has not moved, since its state is then the same. Or send the state before the node becomes a member.
