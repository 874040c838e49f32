# BUG-1821: adding a region stopped one whose retirement had been given up

2027-01-08. Severity: medium (outage). Status: **fixed**.

**How it showed.** East was being retired when the only other region was destroyed. The operator retired that one instead, and east served again, as documented. Once a new region was added, east refused appends for good.

**The cause.** East's map still had the order, which was only ignored while no other region lived. No release has this bug.

**The fix.** The map drops the order once every other region is retired. The test is `a_region_that_serves_again_goes_on_serving_once_another_is_added`.
