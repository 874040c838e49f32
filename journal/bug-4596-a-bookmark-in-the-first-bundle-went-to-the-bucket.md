# BUG-4596: a read from a bookmark in the disk's first bundle went to the bucket

2027-01-10. Severity: low (slow). Status: **fixed**.

**How it showed.** `the_oldest_bookmark_on_the_disks_is_as_quick_beside_replays_as_alone` failed once uploads had other sizes, and had always failed with most values of `SENNIT_SIM_SALT`. Its read waited for a bucket that hung, though every disk had the records.

**Cause.** If the first bundle after a gap reaches a seek by stamp, an earlier record might too. So the disk gave the read up.

**Fix.** A read of pages goes on if one of that bundle's entries is at or before the seek, since every earlier record's entries then are.

**Limit.** A bookmark from just before the bundle's first entry still needs the bucket, as the disk cannot know what came before.
