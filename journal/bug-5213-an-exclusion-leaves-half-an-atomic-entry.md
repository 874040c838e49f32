# BUG-5213: an exclusion leaves half an atomic entry

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of growth started one replica of a lane on an older disk, and excluded the other. One shard had an atomic entry, the other did not, and nobody was told.

**Cause.** The other lane's log named the lost record, so C10 would have held the lane shut. But an operator's exclusion, or a forgotten member, lifted that requirement, and only an overrule marks gaps.

**Fix.** The exception is deleted. A lane that lacks a record which any node knows to be committed waits for an overrule, whoever is excluded. Each step of an atomic append carries that knowledge, so half of one is always noticed (BUG-350).
To mark gaps after an exclusion too would have made a second kind of overrule, without its doubts of keys, writers and offsets.

**With other features.** An intact disk has every committed record, so an exclusion that loses nothing waits for nothing, in growth and with a region down or a full disk too. Raises, trims, erasures, restores, new regions and quotas do not bear on it.

**Cost.** An exclusion that does lose entries now usually needs `admin overrule` as well, and `admin exclude` fails with the lane's reason. That holds for a lone survivor on an old disk too.

**Test.** `a_lane_that_lacks_half_of_a_transfer_needs_an_overrule_though_its_intact_member_is_given_up`, planted bug 5213, and [`growth/an_exclusion_leaves_half_an_atomic_entry.py`](../testing/reproductions/growth/an_exclusion_leaves_half_an_atomic_entry.py). Planted bug 871 went with the exception.
