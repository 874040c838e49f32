# An emptied bucket was not refilled from a region that had trimmed anything

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | Critical: lost data |
| Status | Fixed |

**How it showed.** With retention, a region whose bucket was emptied gave 0 of 900 unexpired entries, though another region had them all. A trim of one shard in the other region also blocked the repair of every other.

**The cause.** A head asked only for a stream's oldest lost range, and only from its first record. A pull stops at the first record that its source lacks, or has tombstones in.

**The fix.**

- A head seeks every lost range (`archive/losses.rs`). A source says how far it lacks a range, and what follows is asked for separately (`shipping/refill.rs`). That no longer holds up eviction.
- Lost records cannot be scanned for a trim. So the source sends its own trim, and the head commits that once its own retention allows it.
- A copy with another region's tombstones is taken once an operator has accepted the loss. Readers of that shard are told "trimmed".

**The tests.** In `bucket_losses.rs`: `an_emptied_bucket_gets_what_another_region_has_yet_to_trim`, `a_repair_goes_on_past_what_the_other_region_has_dropped`, `retention_takes_lost_records_that_another_region_has_trimmed`,
`a_shard_that_another_region_has_trimmed_does_not_keep_the_others_from_being_repaired` and `a_loss_that_no_region_can_repair_holds_up_no_other_repair`. Mutant 535. One seed in sixteen loses objects beside retention and trims.

**The cost.** A new answer to a pull at version 5. Until an upgrade is finalized, the repair gets past another region's retention, but often not past its trims of shards or its own losses, and its trim is not used.

**What is left.** A trimmed copy is [taken whole or not at all](bug-641-a-trimmed-copy-is-taken-whole-or-not-at-all.md).

**Review.** An independent review broke the first fix, which took a trimmed copy after 30 s with no operator. That is [BUG-640](bug-640-a-trimmed-copy-hid-a-lost-object.md).
The set-up of `a_shard_that_another_region_has_trimmed…` also broke when timings moved. It wanted record 50 evicted after 600 appends, but the disks only just fill then: the nodes had evicted 43 to 59 records, and went on steadily.
It now appends 900, and wants every record with a trimmed entry evicted.
