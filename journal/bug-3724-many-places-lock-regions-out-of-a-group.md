# BUG-3724: with thousands of places, a group in every region admits only one

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a group starts with about 2,000 different places, and then runs in every region, its plan outgrows `max_entry_bytes`. Members in all regions but one then fail with that error.

**How to avoid it.** Raise `max_entry_bytes`, or reset the group to a start that is the same on every shard.

**How it showed.** An independent test of BUG-3812's fix saw it in two runs of two, with three regions.

**Cause.** Such a bookmark takes 184 KB, and a plan has a start and a place for each region's row.

**Remedy.** Not tried: store each start once, and name it by its id.

**Test.** `many_places_lock_regions_out_of_a_group.py`, which is expected to fail.
