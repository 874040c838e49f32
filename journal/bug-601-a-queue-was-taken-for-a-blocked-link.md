# BUG-601: A thin link's queue was taken for a blocked link

Date: 2027-01-02. Severity: medium (late). Status: fixed. It came with the second fix of [BUG-391](bug-391-a-slow-link-was-worse-than-a-dead-one.md), and was in no release.

**How it showed.** `a_thin_link_is_not_filled_with_repeats` failed: 16 s of entries kept the link busy for 40 s. So did 21 of 32 seeds, against the limit of 24 s.

**The cause.** A gateway left a source from which nothing had come for 2 s. In a catch-up, the lanes' first credits queue for 4 s on a link of 1 MB/s. Each gateway that left pulled its window again, which lengthened the queue.

**The fix.** The wait grows with the backlog that the source offers: 200 ms for each record, from 2 s up to 10.

**The tests.** That test, and `a_thin_link_has_few_repeats_whichever_lanes_the_restarts_move`, both unchanged. Of 48 seeds, the worst now takes 23.2 s. `a_backlog_that_is_queued_for_a_few_seconds_is_not_pulled_again` catches mutant 802.

**The cost.** With a backlog of 50 records or more, as on any busy stream, entries go round a link that carries no bulk after about 12 s, and not 4. That is worked out. The tests of BUG-391 have a light load, and still take 4.2 s at most.

**What is left.** A queue of over 10 s, as on a link under 400 KB/s, is still taken for a blocked link.

**Review.** An independent review measured the cost, in `a_busy_streams_entries_go_round_a_node_whose_links_carry_no_bulk`. A busy stream is 3.8 s late if the fault finds it caught up.
If the fault comes with the heal of a split, it is about 12 s late, besides the split itself.
