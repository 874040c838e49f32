# BUG-3344: a listing of S3 ended early if it was unsorted, or had a folder's placeholder

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of failing buckets, a restore brought back 100 entries that had been trimmed inside its point. The bucket had empty objects that stood for folders, as some copying tools make, or listed in another order.

**The cause.** A listing stopped at the first name beyond its end, and a placeholder was named after its folder.

**The fix.** Placeholders are left out. A listing stops early only at the end of a page of 1,000 names that were all in order, and its result is sorted.

**The cost.** A store that does not sort is listed to the end each time.

**The test.** `a_listing_is_whole_in_any_order_and_beside_a_folders_placeholder`.
