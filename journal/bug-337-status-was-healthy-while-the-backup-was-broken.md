# `status` was healthy while the backup was broken

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | High: a wrong answer |
| Status | Fixed |

**How it showed.** `status` was healthy, with no lag, in four cases: after a power cut had followed a known loss, with a bucket that was rolled back, with a lane's manifests gone, and with the S3 bucket itself deleted.

**The cause.** Losses were known only in memory. The check every 5 s read only the marker. A listing's `NoSuchBucket` counted as a passing error.

**The fix.** A head commits what it knows to be lost, and its successor reports that until it has looked again. A new head also [lists its objects](bug-333-a-change-of-bucket-was-believed.md). Every 5 s a head lists its manifests,
which shows [a rollback](bug-332-the-marker-did-not-identify-a-bucket.md), and writes a lost one again. `NoSuchBucket` means that the marker is missing. `status` no longer prints "has everything" beside a loss.
A node also tells the others of a loss at once, since they went on evicting for up to half a second.

**The tests.** `a_damaged_object_is_not_forgotten_in_a_power_cut`, `a_missing_object_is_not_forgotten_in_a_power_cut_or_a_move`, `a_bucket_that_was_rolled_back_is_filled_again_on_an_operators_word`,
`lost_manifests_are_written_again_within_seconds`, `s3_takes_one_restore_to_a_prefix_and_is_missed_once_it_is_deleted`, and mutant 537.

**The cost.** A new change, `LostInBucket`, at version 5, of at most 64 ranges for a stream, and a new field in reports.

**What is left.** No check can know at once that an old object is lost. So `status` shows how lately every object has been read (`status_says_how_lately_every_object_has_been_read`).
A new head begins that count again.

**Review.** An independent review ran the reproductions again, and they passed. But the loss of a stream's newest object went unnoticed, which is [BUG-490](bug-490-the-loss-of-the-newest-object-went-unnoticed.md).
