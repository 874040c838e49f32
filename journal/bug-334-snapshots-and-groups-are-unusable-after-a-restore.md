# BUG-334: snapshots and groups were often unusable after a restore

2027-01-02. Severity: critical. Status: **fixed**.

**How it showed.** With default settings and a snapshot every second, state machines could not start after 10 of 28 restores, and groups after 9. If the log was trimmed behind the snapshot, that state was gone. In the audit's scenario `restores`, all five restores under load left snapshots unusable.

**Causes, and their fixes.**

1. *A restore cuts by epoch, and an anchor names a record.* The record may hold later entries, be part of a bundle that does, or just be the newest that a client had heard of. Such records are rewritten or dropped, so places well inside the cut were refused.
   Each lane now keeps a **restore point** for each stream: the cut, and who wrote the old log from the last record that was kept. `Verify` names the place, and a replica takes one that is inside the cut and has an anchor of that history (O12).
   Restore points are in manifests, for a restore of a restore. A region that joins later gets them with its first pulls.
2. *Every region got the source's trims, but chose its snapshot by its own floor.* Where some floor is not covered by the newest, the client now asks for the cutoffs, and takes a snapshot that covers them. While that one does not cover the region's own floor, nothing is trimmed behind it, since no snapshot might cover both (S4).
3. *Every region got the source's retention,* and deleted what it had been set to keep. The others now keep everything, and `restore` says so (T9).
4. *A trim could overtake the uploads.* Compaction dropped the trimmed entries, the tombstones were uploaded, and the snapshot was beyond the cut. Compaction now waits for the bucket (O13).
   The restore also took a bundle's tombstones for a loss when the object before had those entries, and so trimmed them itself.
5. *A bucket that is being filled again gets the disks' tombstones,* and one of 0.3.0 can have such too. Until its cut has passed their trims, a restore has neither those entries nor the snapshot that they were trimmed behind.
   The entries are nowhere, so `restore` now refuses, and says to wait for the uploads or use another region's bucket. With `--accept-loss` it goes on, and names the shards
   (`a_refilled_bucket_is_not_restored_until_its_cut_has_the_trims_that_it_was_given` in `testing/sim/tests/sim/buckets.rs`).

I considered having clients drop the anchors of places that they find in the log. That needs no format, but would also hide a loss after an overrule or a rollback.

**Tests.** `testing/sim/tests/sim/restores.rs` has each cause, a place beyond the cut, two restores in a row and a region that joins later. One random seed in sixteen takes state machines and a group through two restores (`testing/sim/src/restores.rs`). Planted bugs 534 put each cause back.

On real processes, three regions of three nodes ran a group, and state machines in two regions that saved and trimmed every second. Their buckets were copied 100 times in mid-work, and each copy was restored. All 100 groups billed each order once, and all 300 states were exact.
In the audit's `restores`, at a rate of 50 with a debug build, all six restores were consistent and their applications went on. Its times were late, on a machine with a load of 60 to 100.

**Cost.** Version 5 has new fields in a lane's state, a manifest, `Verify` and `Pull`, and two new messages. A lookup of a snapshot asks for cutoffs just after a split. A token that may not read the shards cannot trim at such a time.
With a bucket that is down, a trim frees no disk. Retention still does. An operator must set the other regions' retention after a restore.

**What 0.4.0 left.**

Both are refusals, and lose nothing in the log.

- The SDK of 0.3.0 is refused as before (`open_bug_an_sdk_of_0_3_resumes_from_a_place_inside_the_cut`). Its `Verify` has an anchor and no local place, and one anchor serves places on both sides of the cut. So a server that took the one would take the other.
  The places that a restore *by* 0.3.0 has voided are refused too, since it kept no restore point (`open_bug_a_place_inside_the_cut_is_taken_after_a_restore_by_0_3`).
- A place is still refused if its anchor is of a controller epoch that no stream of the backup ends in, and that began after the cut. That takes a power cut in the moments around the restored point (`open_bug_a_place_inside_the_cut_is_taken_though_it_was_read_after_a_power_cut`).
  A region that was started from old disks can issue the same stamp and anchor for another entry, and leave the same backup. So no restore can take that bookmark safely.
  A reader could avoid it, by anchoring each entry in that entry's own record. Pages do not say which that is, and it was not built.

**Review.** An independent review found no new fault. In 40 seeds, readers in two regions took bookmarks and contexts while uploads lagged, through two restores. Of 1,440 uses of a bookmark, 511 were taken, and none of those hid a lost entry, or skipped or repeated one. Three of the seeds are now a test.
Sixty seeds of restores passed with state machines that save by themselves, and so finish each other's trims. A trim that waited for a bucket that was down freed the disks once it was back, after a restart too. Restores past an accepted loss were only read.

A second review looked for needless refusals. It saw none in over 200 seeds with buckets, nor with a bucket that the real 0.3.0 had begun. The refusal's own test was only read, and is as strict as the open one that it replaced.

## Closed in 0.5

SDKs of 0.3 can no longer connect. The other two are right refusals, since no backup can tell such a place from another history's. They are in [the promises' limits](../docs/PROMISES.md#object-storage).
`a_place_that_was_read_after_a_power_cut_which_the_backup_lacks_is_refused` expects the refusal. The error names no stamp to go on from, because another history can have issued the same stamps.
