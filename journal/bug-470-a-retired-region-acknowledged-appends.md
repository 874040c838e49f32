# BUG-470: A retired region acknowledged appends that no other region would get

Date: 2027-01-02. Severity: high. Status: fixed, once the region has heard from a survivor.

**How it showed.** In a review of [BUG-347](bug-347-commands-claim-success.md). A region was stopped, retired, and started again. It acknowledged every append, and `status` said "healthy".
The same happened to one that was retired during a split.

**The cause.** Each survivor's answer to a ping lists the regions that it has retired. A node never looked for its own region there.

**The fix.** A node that finds it there refuses appends with `Stopped`, and fails `/readyz`. It still serves reads, so its entries can be saved. It does not believe a region that has itself been retired.
After a cold start, appends already wait for the other regions to answer. No message has changed, so this works at protocol version 4 too.

**The tests.** In `restored_regions.rs`: `a_retired_region_that_is_started_again_acknowledges_nothing`, `a_region_that_was_retired_in_a_split_stops_when_it_hears_from_any_survivor` and
`a_region_that_is_retired_by_mistake_serves_again_once_the_other_is_retired`. Each failed before the fix. Mutant 670.
The simulator took `Stopped` for an error in any region with one history. It now allows it in one that another region has retired, and in no other.

**The cost.** An order to retire a living region now stops that region's appends, even if only one other region was given it.

**What is left.** A node forgot this when it restarted, which was [BUG-570](bug-570-a-retired-region-forgot-it-at-a-restart.md). Until it hears from a survivor it acknowledges appends (`open_bug_a_retired_region_that_is_cut_off_acknowledges_nothing`).
For a region that has never heard, no fix is possible: it sees exactly what it would in a split, in which it must take appends.

**Review.** An independent review, by reading only, found no way to stop a region that nobody has ordered retired. An answer from a re-created region is not believed.
The simulator's check is as strict as before unless some node's map has retired the session's own region.
