# BUG-5701: an abandoned region stops retention

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** In an independent test of growth, `admin found` failed because the new region's machines did not start. The old cluster file was put back. From then on retention deleted nothing, while `status` was healthy.

**Cause.** The epoch lane had logged its topics again for two regions. Retention took a count above its file's for a sign of an old file, and nothing ever lowered the count.

**Fix.** Unless the missing region is known to have been founded (BUG-5004), the head lowers the counts of its topics, erasures and names. If the region is listed again, all are logged again, so a trim meanwhile does no harm.
If it was founded, `status` names the node with the old file. Raises, growth, restores, overrules and quotas do not bear on it.

An independent test of that found that a client which had heard of the region waited for it for ever, before a deletion or a new group. It no longer waits for a region that no node lists or knows to be founded, while every lane serves.

**Cost.** None.

**Test.** `retention_goes_on_once_a_region_that_was_never_founded_is_undone`, and mutant 5701.
