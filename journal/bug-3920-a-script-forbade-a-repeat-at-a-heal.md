# BUG-3920: a script forbade a repeat that a heal allows

2027-01-09. Severity: low (a test). Status: **fixed**.

**How it showed.** Under `SENNIT_SIM_SALT=1732`, the script of a group that both sides of a split create from the end counted payments of `[0, 0, 2, 1, …]`. That was taken for a possible skip.

**Cause.** Nothing was skipped: the first two orders precede both starts, and the script expects no payment for them. The third was paid by each region. The loser's member was still at work when the heal brought it that order.
A member reads its entries and the group's log apart, so it can commit an entry before it has read the rival's plan. Both sides may work until they hear of each other, and `group describe` named the order as repeated.

**Fix.** Only the script changed. It pauses that member over the heal, for longer than its lease, and still demands one payment for each order. A second script leaves the member running, and allows only repeats that are named.

Holding each entry until the group's log has been read as far would end this repeat. It was not tried: it would delay every remote entry, and the two sides still repeat any backlog that they share.

Under the same salt, `nor_has_it_any_if_it_also_reads_empty_shards` found that its last read had begun at the first entry. A reader picks a lane for its admissions at random, and the script keeps one lane from expiring. It now asks that some read began later.

**Test.** `a_group_that_two_regions_create_from_the_end_skips_and_repeats_nothing_since_the_earlier_start` and `a_member_that_works_through_that_heal_skips_nothing_and_its_repeats_are_named`.
