# BUG-3785: an accepted loss ended unrelated Kafka groups and state machines

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** If every copy of a Kafka group's commits is damaged, they count as never made, even before the loss is accepted. A consumer with `auto.offset.reset=latest` then skips records.

**How to avoid it.** Use `auto.offset.reset=earliest`, and give the region a bucket.

**How it showed.** An independent test of backups accepted the loss of one entry. Then 5 of 24 Kafka groups of another lane's topic could never join, nor be deleted. State machines of untouched topics failed to open.

**Cause.** Nothing says which shards a lost record had entries for, so it stops every reader of its lane. The readers of `_kafka.groups` and of snapshots' indexes had no way past it.

**Fix.** The records of both merge in any order. So on meeting a loss, each reads every stream of its shard on both sides of it, and goes on with what is left.

**A wrong guess.** To read on from the error's stamp would skip intact commits: other regions', and those of the first record after the loss.

**Cost.** A Kafka commit that is itself lost counts as never made, as after a restore, and the broker logs a warning. That is so before the loss is accepted too, where the group used to wait. That is from reading, and has no test. A lost snapshot gives way to an earlier one or a replay, which fails if its entries are trimmed or lost.

**Tests.** `snapshots_kafka_groups_and_earlier_offsets_outlast_an_accepted_loss`, which was not run without the fix. `restores/an_accepted_loss_ends_kafka_groups.py` and `restores/an_accepted_loss_spares_what_is_intact.py` were.
