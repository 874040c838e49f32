# BUG-3851: a new region joins without a retired region's entries

2027-01-09. Severity: high. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If the only older region is retired while two are being added, one can serve topics before it has copied the retired region's entries from the other. A read to the end then lacks entries that arrive later. The region may also take a group that it has yet to copy for a new one.

**How to avoid it.** Add one region at a time, and wait until it serves topics.

**How it showed.** An independent test of BUG-3701's fix read 202 of 1,500 entries. The effect on groups is inferred, and was not run.

**Cause.** In `region/epoch/joining.rs`, `is_copied` is true for any older region that is retired.

**What is left.** No fix has been tried. The region could wait until it can read as much of the retired one as any survivor has admitted.

**Test.** `upgrades/a_new_region_joins_without_a_retired_ones_entries.py` is expected to fail.
