# A region destroyed a backup that was newer than its disks

2027-01-02. Severity: critical (lost data). Status: **fixed**.

**How it showed.** After three of five disks died, `status` advised an overrule. Before it a restore gave every entry, and after it none of that lane's. A region that was started from disk snapshots
did the same. So did a copy of an old data folder, which also deleted the live region's objects by its old retention.

**The cause.** A head deleted every manifest that was not of its own history. That was the fix for BUG-209, and it assumed that whoever is running is right.

**The fix.** That deletion is gone. A manifest as of a record that the log lacks now stops every upload, deletion and eviction in the region ([O8](../docs/PROTOCOL.md#object-storage)), and `status` says so.
All lanes stop, since a restore needs them all, and an intact lane's retention could otherwise empty the backup. BUG-209 stays fixed: such a bucket is never said to have everything.
[The runbook](../docs/BUCKET.md#a-bucket-that-the-log-does-not-account-for) has the two ways on.

**The tests.** `an_overruled_lane_stops_every_lane_from_changing_the_backup`, `a_region_on_old_disks_leaves_the_backup_alone_and_goes_on_with_a_new_bucket`, and mutants 314, 315 and 531.
The simulator checks every manifest that is written, and seeds start restored clusters on old disks. `a_restore_gives_the_history_that_went_on` demanded the deletion. It now demands that the old backup stays, and
makes its other checks of the new bucket.

**The cost.**

- A region that has lost uploaded records needs an operator, and a new bucket. Its disks fill meanwhile.
- A node that has just started uploads nothing until every lane has served.
- Each head lists its manifests every 5 s, before it commits an object, and before it writes a manifest. Each follower does after its lane commits one, at most once a second.
- Inventories and reports have a new field at version 5. A manifest's name is longer, and 0.3.0 still reads it.

**Later fixes.**

- Until an upgrade was finalized, only an overruled lane's own nodes knew, and the other lanes' retention could destroy the backup. Its head now tells them, in a field that version 4 has. A node that has just started waits until each
  lane that it is not in has served for 5 s. The tests are `an_overruled_lane_stops_the_other_lanes_before_an_upgrade_is_finalized` and `a_power_cut_after_an_overrule_spares_the_backup_before_an_upgrade_is_finalized`, with mutant 752.
- If that head could not reach the bucket, it said nothing, and silence counted as good. It now says that it has no verdict, and the other lanes stop within 5 s. So until an upgrade is finalized, one head without the bucket stops its region's uploads.
  The test is `an_overruled_lane_whose_head_has_no_bucket_stops_the_others_before_an_upgrade_is_finalized`, with mutant 1259.
- A copy of an idle region's disks accounted for the bucket however old it was. The epoch lane now commits a record each minute, and writes its manifest as of that. So a region that is started from disk snapshots over a minute old needs a new bucket, even if it was idle.
  The test is `a_copy_of_the_disks_of_an_idle_region_that_has_run_on_leaves_its_bucket_alone`, with mutant 753.
- A copy under a minute old still took the bucket from a running region. A head that starts after a power cut now leaves a *knock* in the bucket, and waits 8 s before its first manifest. A running head looks for one every 5 s, and answers with a newer manifest.
  The test is `a_fresh_copy_of_the_disks_of_a_running_region_leaves_its_bucket_alone`, with mutant 1253. It costs those 8 s of uploads after a power cut, and one GET for each lane every 5 s.
- Nobody knocked or answered if `upload_after` was under 8 s. Now every head does, so those regions too wait 8 s for their first upload after a power cut.
  The test is `a_fresh_copy_knocks_however_short_upload_after_is`, with mutant 1253. [BUG-1420](bug-1420-a-knock-was-answered-too-late.md) and [BUG-1421](bug-1421-a-refused-knock-counted.md) were two more ways past the knock.

**What 0.4.0 left.**

- A head that still runs 0.3.0 heeds none of this. It deletes its own lane's manifests and objects, and asks no other node first, so no newer code can stop it.
- A copy takes the bucket if the bucket has nothing that its log lacks, and the region is stopped or cannot answer in 8 s. No fix exists for that. Take the region itself, had it lost power when the copy was made and
  been started now. Its nodes would read the same disks, find the same bucket, and get no answer to their knocks. It must go on uploading with no operator, so the copy does too.
  (A file system can tell a copied file from its original, but not a disk snapshot, nor a copy from a data folder that was moved.)
  The true region then calls the bucket foreign, and writes nothing there. Nothing is lost by that alone: the copy adds objects and replaces manifests, and the region needs a new bucket with the old one's objects.
  But the copy deletes whatever its own retention passes, so a shorter one there destroys entries that the region has evicted. The runbook therefore gives a copy read-only access.

**Review.** An independent review ran the reproductions again, and upgraded a cluster of 0.3.0 node by node, with one step back. Nothing tripped the rule. It broke the fix in two ways, both now mended:
[BUG-492](bug-492-a-good-verdict-outlived-an-overrule.md) and [BUG-493](bug-493-a-restore-mixed-the-lanes-of-two-histories.md). The changed test did not check that the old backup stayed the same, and nothing took the place of the mutant for
abandoned cutoffs. The test now checks both (mutant 694). What is left is shown by `open_bug_a_copy_of_an_idle_regions_disks_leaves_its_bucket_alone`.

A second review ran the three reproductions again after the latest change, and they passed.

A third review saw mutant 1259 fail. Uploads began after a power cut though a node died, paused or was wiped a second after the region was healthy again.

A fourth review saw mutant 1253 fail, and the three reproductions pass. In 24 worlds, six of them at version 4, knocks failed or were refused while nodes died. Uploads always began once the bucket worked (`uploads_begin_after_a_power_cut_however_its_knocks_fare`).

## Closed in 0.5

A copy is in other folders or at other addresses, and such a region now leaves its bucket alone until `mark-bucket` (O17). See [journal/221](221-a-copied-region-leaves-its-bucket-alone.md).
A perfect clone is in [the promises' limits](../docs/PROMISES.md#object-storage). No head of 0.3.0 can be in a cluster any more.

The tests are `a_copy_of_a_stopped_region_leaves_its_bucket_alone_whatever_its_retention` and the three after it, and on real folders `a_copy_of_the_data_folders_uses_the_bucket_only_on_an_operators_word`. Mutants 1665 and 1666.
