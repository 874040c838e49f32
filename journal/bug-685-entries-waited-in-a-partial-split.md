# BUG-685: remote entries waited in a partial split

2027-01-03. Severity: medium (late). Status: fixed.

**How it showed.** In seed 73000648 of `42e112ec`, east and far were both cut off from central, and only two links between their own nodes were whole both ways.
Far's lanes had just moved. East admitted nothing of far's for over the 2 s that the simulator allows.

**The cause.** Three waits of about half a second each came one after another. The second was the time that a member takes to [stand in](bug-363-one-cut-node-stopped-all-remote-entries.md), which is as designed.

- East heard late where the lanes were. A node pings four nodes of a silent region. When one answers, it goes back to pinging the first of them, which it may not reach, until the region is silent again.
- A new member fetched from its peers the few records that east wanted. But a read of its disk, begun before they came, then said that they were missing. So it sent east to their holders, which were out of reach.

**The fix.** A member reads again if the records that it asked for have come meanwhile. The seed then passed.

**The test.** `a_new_member_sends_the_records_that_it_has_just_fetched`, in `cut_nodes.rs`. Mutant 885.

**The cost.** None is known. Tracing it also found [BUG-1440](bug-1440-a-backlog-waited-on-holders-out-of-reach.md).

**What was left.** The pings (`a_node_goes_on_pinging_the_one_node_of_a_region_that_answers`). So waits can still add up to a little over 2 s.
We made a node keep to the one that ended a silence, which mended that. But it changed the timing of every heal, and the test of [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md) then failed, so we undid it.

**Review.** An independent review read the fix. A member reads again at most once for each request, so it cannot spin. It ran only the fix's own test and the seeds of BUG-1440's review against it.

**The rest, 2027-01-08.** A node pings up to eight nodes of each region all the time, and goes on pinging any that answers ([292](292-one-table-of-paths.md)).
