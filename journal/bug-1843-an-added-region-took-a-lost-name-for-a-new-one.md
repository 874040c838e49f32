# BUG-1843: an added region took a lost writer's name for a new one

2027-01-08. Severity: medium (a wrong answer). Status: **fixed**.

**How it showed.** East's epoch lane lost its disks and was overruled, and a region was then added. There the documented recipe made two invoices four.

**Cause.** Only east knew that its list of names was incomplete, and it confirmed the new region's claim like any other. A restore from a backup of 0.4 leaves the same state.

**Fix.** A region whose list is incomplete answers a first claim that it does not know with a rival from before the loss. The test is `it_repeats_nothing_in_a_region_that_is_added_after_its_name_was_lost`, with planted bug 1843.
