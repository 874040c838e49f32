# BUG-6206: a retirement is refused for entries that do not exist

2027-01-10. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** `admin retire` refuses a region with a longer `retain_age` than the others, even if every topic has a retention of its own, so that nothing is missing.

**How to avoid it.** Give it the others' `retain_age` first.

**How it showed.** An independent test of BUG-6201's fix.

**Cause.** `kept_only_by` compares the cutoff of the shards that have the region's retention with a tip that counts every topic's entries.

**Remedy.** Not tried. It could read those shards for an entry between the cutoffs, as the check of trims does.

**Test.** `retirements/a_retirement_is_refused_for_entries_that_do_not_exist.py`, listed as `open`.
