# BUG-3785: an accepted loss ended unrelated Kafka groups and state machines

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of backups accepted the loss of one entry. Then 5 of 24 Kafka groups of another lane's topic could never join, nor be deleted. State machines of untouched topics failed to open.

**Cause.** Nothing says which shards a lost record had entries for, so it stops every reader of its lane. The readers of `_kafka.groups` and of snapshots' indexes had no way past it.

**Fix.** The records of both merge in any order. So on meeting a loss, each reads every stream of its shard on both sides of it, and goes on with what is left.

**A wrong guess.** To read on from the error's stamp would skip intact commits: other regions', and those of the first record after the loss.

**A second fix.** The first let a group pass a loss that nobody had accepted, and that a returning disk might yet mend. It was then told an earlier commit, or none, at which `auto.offset.reset=latest` skips records. A replica now says whether a loss is final, and groups wait at any other.
A loss in another region's stream counts as final, since no operator here could accept it.

**Cost.** Until a loss is accepted, no coordinator can load the groups whose commits share its lane. Afterwards a commit that is itself lost counts as never made, as after a restore, and the broker logs a warning. A lost snapshot gives way to an earlier one or a replay, which fails if its entries are trimmed or lost.

**Tests.** `snapshots_kafka_groups_and_earlier_offsets_outlast_an_accepted_loss`, which was not run without the fix. `restores/an_accepted_loss_ends_kafka_groups.py` and `restores/an_accepted_loss_spares_what_is_intact.py` were.
For the second fix, `kafka_groups_go_past_lost_commits_only_once_the_loss_is_accepted`, and `restores/damaged_kafka_commits_count_as_never_made.py`, which failed without it.
