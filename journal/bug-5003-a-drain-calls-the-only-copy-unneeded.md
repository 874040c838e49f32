# BUG-5003: a drain calls the only copy unneeded

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of backups, `admin drain` said that a node "holds nothing that is needed". The node had records that an overrule had gone on without. Or it was down, and had the last copy of records that the others had evicted and the bucket had lost.

**Cause.** `Status::is_drained` counted only the ranges that running nodes offer for the present history.

**Fix.** It also needs the region to pass the check of BUG-5002, and the node not to have diverged. The command fails for a diverged node, and otherwise waits and says why.
A node that is down cannot say whether it has diverged, so the command no longer calls it unneeded: it says that the region has all of its own history, and to keep the disk after an overrule.

`admin forget` refuses while the region is known to lack records, unless it is given `--accept-loss`. It asks for no proof from a region that cannot say, such as one with no controller, since that may be waiting for this very order.

Raises, trims, erasures, growth, restores, new regions and quotas do not bear on it. A region that is down does not either, and a full disk holds up a drain as before.

**Cost.** A drain waits for any loss in the bucket to be repaired or accepted.

**Test.** `a_node_that_may_have_the_only_copy_is_not_drained`, and mutant 5003.
