# A copy from before an upgrade was taken for the bucket

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | Critical: lost data |
| Status | Fixed |

**How it showed.** A review of [BUG-332](bug-332-the-marker-did-not-identify-a-bucket.md) copied a bucket of 0.3.0, upgraded and finalized the cluster, appended, and put the copy in the bucket's place. The region took it into use, and `status` had no problem to report.

**The cause.** An old copy shows in the tags of its manifests' names, and 0.3.0 wrote none. So such a copy would have passed for ever, and not only until the first new manifest.

**The fix.** A manifest without tags is judged by the record that it is as of. If that comes before the lane's latest object, and the object is missing, the bucket is an old copy.
This holds only under a marker that 0.3.0 wrote, so `admin mark-bucket` still takes the copy into use.

**The test.** `a_copy_of_the_bucket_from_before_an_upgrade_is_an_old_copy_too`, and mutant 691.

**The cost.** A new marker has one more line. Version 0.3.0 only takes a marker's checksum.
