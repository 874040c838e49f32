# BUG-522: a catch-up that took over 8 s began again for ever

Date: 2027-01-02. Severity: high (outage). Status: fixed.

**How it showed.** In a review of [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md), in a one-off build of the simulator whose parts had 700 bytes. One seed of 337 never healed.
A catch-up of 3.1 MB reached 2.1 MB in 8 s, and then began again in a new generation, time after time.

**The cause.** Neither a member nor a new generation was waited for longer than `MAX_TRANSFER_WAIT`, even while parts arrived. The lane then got a new generation, and a transfer belongs to its generation.
A lane that did finish could lose the member again at once, because its first large record waited behind the other lanes' parts.

**The fix.** A head does not complain of a member to which it is sending the state, and the controller does not pass over a head that is sending or fetching one. A transfer that stops is dropped after a second, as before.
A member that takes over a second for each MiB still gives way after 8 s, if there is a spare node. A large record that may be behind parts is waited for as a small one is.

**The tests.** `a_member_is_waited_for_while_its_parts_arrive`, and with a real controller `a_wiped_node_rejoins_over_a_link_that_needs_far_more_than_8_s` and
`a_new_member_on_a_very_thin_link_gives_way_to_a_spare_node`. Mutant 722.

**The cost.** A lane takes no appends until its new member has the state, and that wait now has no limit: 288 MB take 24 s at 100 Mbit/s. Heartbeats have one more field at version 5.

**What is left.** To send the state before the node becomes a member would remove that wait, but needs a way to send only what has changed since. If every link of a region with spare nodes is under 1 MiB/s,
the nodes may still take turns without finishing. It was not run on a real thin link.

**Review.** An independent review broke it: a member that kept asking for a part, and never got it, was waited for for ever. That is [BUG-660](bug-660-a-member-that-got-no-part-held-its-lanes.md), now fixed.
