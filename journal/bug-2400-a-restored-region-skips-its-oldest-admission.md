# BUG-2400: a restored region could skip the entries of its oldest admission

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** In seed 1365, restored region 2 lacked 40 entries that had expired in neither it nor the source. It had admitted the ones that were traced in its epoch 31.

**The cause.** The source trimmed region 2's streams through the records that close epoch 30. Those records also hold the admission that opens epoch 31. A reader cannot place entries whose admission is gone, and so begins after them.
`TrimLimit::deps` guarded against that only for a region's own streams. It takes three regions: whatever such a record admits of the source's own is older, in the source, than the epoch that it closes.

**The fix.** A copy's trim has that limit too (T10), with or without a bucket, since one can be added later. A scan that meets it gives up only its last extent, and not the whole trim.

An admission can also name a third region's epochs that have no entries. An idle source never admits those, so its horizon never passes them, and the limit alone would keep the last entries for ever.
So `Horizons` now says which epochs at the end of each copy are empty in every lane, and the limit passes over them.

**The cost.** One extent of a copy can outlast its retention until the third region's epochs that it admits have expired too. A backup that was trimmed before this fix still lacks the admission.

**Rejected.** The restore could write the admission again, from the trim's vector. But a record can hold several admissions, and lanes group them differently, so that would change a region's order.

**The tests.** `every_restored_region_reads_an_entry_that_the_source_admitted_later_than_it_did` failed without the fix in a segment, a pack and a bucket.
`an_admission_of_empty_epochs_keeps_no_entry_from_expiring` guards the second part. Mutants 2400 and 2501.
