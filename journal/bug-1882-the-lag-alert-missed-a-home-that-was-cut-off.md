# BUG-1882: the alert on lag missed a group whose home was cut off

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** A group's home was cut off, and an order waited in the other region. `SennitGroupLagging` stayed quiet.

**The cause.** It took only the home's lag, and the home had not seen the order.

**The fix.** It takes the largest lag of all regions. So it can also fire in a region that was cut off between an entry and its commit, which cannot know that the entry was done.

**The test.** `a_split_hides_no_lag_of_a_group`.
