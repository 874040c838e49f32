# BUG-5218: an expired group began again in silence

2027-01-10. Severity: critical (duplicated results). Status: **fixed**.

**How it showed.** An independent test of the SDK stopped a worker for longer than its group's log was kept. Its start was always `oldest`, and on its restart each of 100 orders got a second invoice.

**Cause.** A start at `oldest` had two meanings: where a new group begins, and consent to join one that has lost its places. A program may give its start each time.

**Fix.** Such a join fails with `Expired`, as any other does. The operator then deletes the group, or resets it if a plan is left.
A start that is *required*, as `sennit read --group --from oldest` has it, still gets in. No worker can give that by habit, since it fails for a group that has a place.

The fix only refuses a join whose log cannot be loaded. It adds no wait and stores nothing, so raises, trims, erasures, growth, restores, overrules, new regions and quotas are as they were for the default start.

**Cost.** Such a worker now stops until an operator acts. It also meets BUG-3923, as others do.

**Test.** `retention_spares_a_live_group_and_an_idle_one_is_told_that_its_place_is_gone`, a planted bug, and `sdk/a_deleted_group_bills_every_order_again.py expired`.
