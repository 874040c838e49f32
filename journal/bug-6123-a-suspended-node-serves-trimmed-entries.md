# BUG-6123: a suspended node serves trimmed entries

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** A review of the code suspected it, and the simulator repeats it. A node whose machine was suspended through a trim, and woke alone, gave the trimmed entries.

**Cause.** H5 noticed a pause by the monotonic clock, which on Linux stands still in a suspension.

**Fix.** A leap of the wall clock by over a second counts as a pause too. That also covers a virtual machine whose clock is set as it resumes, which `CLOCK_BOOTTIME` would not.

**With other features.** Erasures and deletions rest on the same lease. The wait is that which follows any pause.

**Cost.** A node whose clock is stepped forward gives no reads until it has heard its peers again. A machine that wakes with both clocks behind cannot tell.

**Test.** `stale_nodes::so_does_one_whose_machine_was_suspended`.
