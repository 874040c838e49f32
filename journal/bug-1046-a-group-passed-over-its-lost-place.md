# A trim, and a member, passed over a group's lost place

2027-01-02. Severity: high (lost data, and a wrong answer). Status: fixed. It was never released.

**How it showed.** In a review of [BUG-1043](bug-1043-an-old-loss-stopped-groups-and-snapshots.md), a bucket lost a group's plan, and the loss was accepted.

- A trim behind a snapshot took the group for deleted, and dropped orders that it had not billed. They stayed gone when the objects were put back.
- A member that always joins from `oldest` began the group again, and was given a billed order with no error.

**The cause.** That fix let a group's log be loaded past a loss wherever it could be loaded past expiry. But a place that has expired is gone, and one that is lost is only unknown.

**The fix.** Only a deletion goes on past lost records. A member fails as damaged, and a trim waits for the group (S3).

**The tests.** `no_trim_passes_a_group_whose_plan_is_lost` and `a_member_that_joins_from_the_oldest_entry_repeats_nothing_after_a_loss`, with mutant 1246.

**The cost.** Such a group holds back the region's trims behind snapshots until it is deleted, and each snapshot warns of that.

**Review.** An independent review lost a random range of a group's records in each of 40 seeds, saved a snapshot that trims, and put the objects back. The group always got exactly its unbilled orders. Mutant 1246 is caught.
