# A good verdict on the bucket outlived an overrule

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | High: lost data |
| Status | Fixed |

**How it showed.** A review of [BUG-331](bug-331-a-region-destroyed-a-backup-newer-than-its-disks.md) overruled a lane whose new members could not reach the bucket, as when new machines lack a mount or credentials.
The other lanes went on changing the backup, which had the only copy of that lane's entries.

**The cause.** Only a head calls a bucket foreign. While no node said anything of a lane, the last verdict stood, and that was from before the overrule.

**The fix.** A good verdict lapses once its lane has served for 5 s with no member giving one.

**The test.** `an_overruled_lane_whose_head_has_no_bucket_stops_the_other_lanes_too`, and mutant 692.

**The cost.** If a lane moves and none of its members can reach the bucket, the whole region stops uploading until one can.

**Review.** An independent review set a short retention within seconds of the overrule, before the verdict lapses. A restore still had every entry (`retention_spares_the_backup_just_after_an_overrule_whose_head_has_no_bucket`).
