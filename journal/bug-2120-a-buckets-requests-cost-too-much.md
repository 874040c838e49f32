# BUG-2120: a region's requests to S3 cost $1,000 a month

2027-01-08. Severity: medium (cost). Status: **fixed**.

**The cause.** Every poll had a pace that suits a folder, and nothing counted the requests. A counting mock gave $1,013 a month under a light load, and $287 idle.

**The fix** is in [330](330-what-a-bucket-costs.md). **The tests** are in `testing/sim/tests/sim/bucket_cost.rs`.
