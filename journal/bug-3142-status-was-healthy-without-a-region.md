# BUG-3142: `status` was healthy without asking a region

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of settings added a region and killed it. With the cluster file from before, `status` exited with 0.

**Cause.** `status` judged only the regions in its own file.

**Fix.** It is a problem if any node has met a living region that the file lacks. A region that has yet to be founded does not count, so the recipe can still use the old file during its restarts. There is no cost.

**Test.** `a_region_is_founded_only_once_all_know_of_it_and_status_then_needs_the_new_file`, and mutant 3142.
