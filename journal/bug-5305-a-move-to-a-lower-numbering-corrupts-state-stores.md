# BUG-5305: a move to a lower numbering corrupts state stores

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** An independent test with real frameworks moved programs from far to east, whose offsets are 2^39 lower. Kafka Streams counted on from a stale store, and Quix Streams lost all of its state, with no error.

**Cause.** Journal 600 took a fetch to be the judge of every stored offset. But clients compare offsets by themselves:

| Client | What it compares | If offsets have fallen |
|---|---|---|
| Kafka Streams | A store's checkpoint with the changelog's end | It takes the store for restored, unless a fetch fails within its first poll. |
| Quix Streams | The input offset in each changelog record with the group's commit | It leaves the record out. |
| sarama | A start with the partition's range | It resets with no fetch (BUG-5306). |
| A consumer that drops repeats by offset | Each record's offset with the last | It drops every record. |

**Fix.** `OffsetFetch` refuses an offset that is of a lower numbering than the commit's, until an operator runs `sennit group lower-offsets NAME accept --kafka`.

| Not chosen | Why |
|---|---|
| Offsets that never fall | They would differ by group, and a fetch names none. |
| Refuse only groups that have a changelog | A broker could know those only by each framework's names for them, and the last row has none. |
| Let `--force` or accepted repeats vouch | A failover is just when a Streams program is forced, and its operator has said nothing of its state folders. |

**Cost.** Every group needs that mark before it can take over in an earlier region, so a failback that needed no operator now needs one command, once. The mark is a new record in `_kafka.groups`.
An overrule or a restore only raises a region's offsets, so a group that stays is never refused, though one that leaves an overruled region may be. A new region is the highest. Raises, trims, erasures, growth and quotas change no numbering. Setting the mark needs no other region, and a full disk keeps room for it.

**What is left.** A region can refuse only what it has heard of. If a program works in far during a split, and is then started in east with the same state folder before any of far's commits arrive, east sees no fall. Its restoring consumer's fetch is refused, but Streams may not wait for that.

**Tests.** `test_a_group_moves_to_lower_offsets_only_once_an_operator_accepts_that`, mutant 5305, and both scripts in `testing/reproductions/outside`. Tests that move a group back to east now set the mark first.

**Review.** An independent test found that a refused standby in east kept the group from far, so that neither worked. Its `JoinGroup` is now refused before it takes the group. BUG-6100 and 6103 mended that check.
It also found that a group which moved to east before the upgrade is refused its quiet partitions, whose last commits are far's. That is BUG-5880.
