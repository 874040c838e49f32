# BUG-520: repeated parts of a catch-up multiplied

Date: 2027-01-02. Severity: medium (outage). Status: fixed. No release had it.

**How it showed.** In a review of [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md), with real servers on a simulated link that lost nothing.
At about 200 Mbit/s, 8 lanes that needed 96 parts were sent 337. With one lane, one repeat made 12 parts 23. A lane takes no appends until its new member has its state.

**The cause.** The receiver asked again whenever anything of the transfer came 100 ms after it had last asked. A part that waited behind other lanes' parts thus seemed lost.
Its repeat was as late, and so asked for the next part twice, and so on to the end. Each late offer began one more such chain.

**The fix.** A repeated part asks for nothing. An offer asks again only if no part of any lane has come from that node for 100 ms.

**The tests.** `lanes_that_catch_up_together_get_each_part_once` and `one_repeated_part_causes_no_more_on_a_thin_link`. Both failed with the old condition. Mutant 720.

**The cost.** A part that really is lost waits for the other lanes' transfers from that node, or for `MAX_TRANSFER_WAIT`.

**What is left.** An offer that waits 100 ms behind other kinds of message can still cause one repeat, but that causes no more. It was not run on a real thin link.
