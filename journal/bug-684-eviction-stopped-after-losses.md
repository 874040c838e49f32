# BUG-684: eviction stopped after losses in the bucket

2027-01-03. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** In seed 73006203 a bucket lost objects. After the repairs `status` was healthy, but one node evicted nothing more of a stream, so its disk would fill.

**The cause.** It has not been traced. BUG-338, 1044 and 1045 showed in the same way, and each came from the rule that a node evicts nothing which it finds only by listing.

**The test.** `open_bug_eviction_goes_on_after_any_losses_in_the_bucket`, which runs that seed.
