# 649: Breaking the fixes of offsets and Kafka's groups

2027-01-10. Status: done. An independent test of [600](600-numberings-of-offsets.md), [605](605-refusing-a-kafka-group-its-place.md) and [610](610-one-copy-of-an-atomic-entry-is-primary.md), on real processes.

## What broke

| Bug | What | From |
|---|---|---|
| [4180](bug-4180-kafkajs-could-not-leave-an-offset-that-was-out-of-range.md) | kafkajs's commit of -2 was refused | The numberings |
| [4181](bug-4181-a-commit-of-0-was-below-the-oldest-offset.md) | A commit of 0 lay below a second region's oldest offset | The numberings |
| [4186](bug-4186-asking-for-the-last-records-of-a-short-partition-failed.md) | `kcat -o -3` failed in a second region | The numberings |
| [4182](bug-4182-trimmed-records-counted-as-repeats.md) | Trimmed records counted as repeats | The refusal of repeats |
| [4183](bug-4183-a-filtered-commit-hid-the-repeats-that-were-left.md) | A filtered commit let others repeat records | Left by 605 |
| [4184](bug-4184-a-rollback-made-a-kafka-group-skip.md) | An overrule or a restore undid a group's only commit | Left by 605 |
| [4185](bug-4185-a-numbered-shard-takes-another-regions-offset.md), since fixed | Numbered shards take another region's offset | Left by 600 |

The first three have one cause. Clients make offsets up, by arithmetic or as markers, and the design reckoned only with those that a broker had given.

## Commits that a rollback undoes

| Option | Outcome |
|---|---|
| Doubt only the groups that have a record left | It spares new groups, and misses a group that was lost whole. |
| Doubt nothing if `_kafka.groups` was created after the rollback | It misses a cluster's first group, and races with other brokers' coordinators. |
| Count the doubt on the shard's clock, as for damage | Every region finds a restore by itself, so one could bring the doubt back after an operator had forgotten it. |
| **Name the doubt by the numbering that the rollback began** | Chosen. Whoever finds it logs the same thing. |

The price is one more step after a restore or an overrule, which both commands print. Until then, a partition with no commit is refused even if it never had one. An overrule of the epoch lane loses no commit, and still stopped a Streams program at an idle partition.
This doubt holds no trim back, since nothing would tell an operator whose groups all work. The first version of `forget-loss` failed just after a restore, when the coordinators' snapshots trimmed what it was reading. It now begins again.

## Marking a filtered commit

To count repeats at every `OffsetFetch` would make each depend on its partition's lane. A commit cannot gain a field, since it has no version label. Its bookmark never had `delivered` stamps, so those now carry what came from the earlier commit. Release 0.6.0 reads that as the same place.

## What held

| Test | Outcome |
|---|---|
| The original scripts of BUG-4000, 4021, 4040, 4041, 4042 and 3057, before any change | None shows its bug. |
| Java's eager, cooperative and static members, under load, through an overrule of a lane or of the epoch lane, and started again after a restore | They missed none of about 12,000 records. |
| Streams beside them | It stopped with an error at both overrules, and went on without its state folder. After the restore its counts were exact. |
| The upgrade of three regions from 0.6.0 under load, and its restore | It passed, once the script named a region. |
| A group that changes region eight times while both write, among splits and restarts, with and without its `client.id` | With the fixes above, nothing committed came again, and nothing was skipped. |
| A Kafka group's move that waited 26 s for a dead member, with a live one in the old home | The old home did not take it back. |
| Five clients, Streams and Connect in a second region | They produced, consumed and resumed. |
| `kafka-consumer-groups` there | It showed the same lag in both regions, and made five kinds of reset. |
| About 20 of the older scripts of groups, overrules and restores | They passed, but for those named below. |

**`testing/audit/kafka_clients.py` failed, with seed 1.** Its three Kafka groups lacked 39,000 to 64,000 of 92,000 records at its deadline. Its checks of offsets, order and native groups passed.
It had twelve nodes on four shared cores, at a load of about 100. The groups were probably only behind: one's commits were still 37,000 from the end. That was not proved, and the run was not repeated.

## Tests that the fixes changed

All were as strict as their fixes allow, but for these, which are tightened.

- BUG-3786's script counted offsets from the first record's own, so it could not see all of them move, which was that bug. It counts from an empty topic's end, and fails if the group gets an error.
- BUG-3903's script took either error in either mode. The restores in `testing/stored` took any shift of offsets, zero too.
- Promise 134 had lost "never change", 156 had lost its word on `client.id` after a forced move, and 163 no longer said that entries keep their places. Promise 151 still went by the time of logging.

BUG-4184's fix changed one script. In `a_running_kafka_consumer_skips_after_an_overrule.py` the group's only commit was among the lost records, so it is now refused. It commits once before the snapshots, and must still get every new record with no restart.

## Not checked

- Lag tools other than Kafka's own. Lost commits in two regions. BUG-3057 under faults beyond its scripts.
- Most of the Kafka scripts in `testing/reproductions`. Others that use `sennit init` for several regions may lack `--region`, as the upgrade's did. Others may commit a bare count in a second region, as `deleting_a_group_brings_back_a_losers_changelog.py` did. Those two are mended.
- The second overrule of `an_upgrade_keeps_the_offsets_since_an_overrule.py`. Its set-up failed, since another lane had lost every replica too.
- A search by time that lands just after an overrule's gap still fails with `CORRUPT_MESSAGE`, as it does after any lost record. A merged topic that the upgrade renumbers refuses its old offsets. From reading, both are refusals, and neither a wrong answer.
- Nobody else has checked these fixes, and they have no planted bugs.
