# BUG-2121: a versioned bucket slowed down with age

2027-01-08. Severity: high (no backup). Status: **fixed**.

**The cause.** Each listing began at the start of its folder, and passed over every manifest that had ever been deleted. On MinIO that took 3.7 s after three days' worth, and every upload needs a listing.

**The fix** is in [330](330-what-a-bucket-costs.md#versioned-buckets). **The test** is `listings_do_not_slow_down_as_a_versioned_bucket_ages`.
