# One object that nothing could repair ended all backups

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | Critical: lost data |
| Status | Fixed |

**How it showed.** The region stayed unhealthy, and even `restore --accept-loss` gave no later entry of any lane. Readers got "unavailable".

**The cause.** An archive had no way to say that some records are gone, so a restore stopped at the last point before them.

**The fix.** `sennit admin accept-loss` names the records that every node of every living region has said that it lacks, and with `--yes` their lane commits that in its archive ([O14](../docs/PROTOCOL.md#object-storage)).
A read still tries the bucket, and then fails as damaged. A restore passes over the records, and the new cluster's archive has the same gap. It also keeps each shard's newest stamp up to there, or a reader of a quiet shard would pass the gap in silence.
`status` is healthy, warns of the records, and no longer says that the bucket "has everything". The head takes the acceptance back if the records turn up, and asks the other regions for them every five minutes.
A seed showed the need for that: a node had a lost object in its cache, and gave it to one region after another had accepted the loss.

**The tests.** In `bucket_losses.rs`: `readers_are_told_of_an_accepted_loss_and_all_else_goes_on`, `a_restore_leaves_no_silent_gap_where_a_loss_was_accepted`, `no_loss_is_accepted_while_a_node_or_a_region_that_may_have_the_records_is_silent`,
`an_accepted_loss_is_repaired_once_another_region_has_the_records_again` and `an_object_that_is_put_back_ends_its_accepted_loss`. On real processes, `an_accepted_loss_ends_no_backup`. Mutants 536, 750 and 751. One seed in sixteen accepts losses while heads crash, and then restores.

**The cost.** A new command and order, a field in `status --json`, and new fields and a change at version 5. The command refuses until an upgrade is finalized.

**What is left.** Nobody knows which shards the lost records had, so a reader of any shard of the lane that has a later entry is told "damaged". A bucket that was never told of its loss, because the cluster died first, still restores only to the point before it.

**Review.** An independent review restored with the cut before, inside and after an accepted loss, in a data lane and in the epoch lane. No reader of a lost cause's shard got its effect, or passed a gap, without an error
(`no_effect_is_read_without_its_lost_cause_wherever_a_restore_cuts`). Groups and snapshots were not tried. A loss that a reader finds is named alone: lost objects next to it are found only by the scrub or by a new head,
so the operator may have to accept twice. A restore in between stops at them, and says so.

The seeds once allowed 400 s for an accepted loss to be repaired, and [no longer do](bug-1042-a-repairable-loss-stayed-accepted.md). Groups and snapshots [have since been tried](bug-1043-an-old-loss-stopped-groups-and-snapshots.md).
