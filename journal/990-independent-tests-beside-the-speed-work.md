# 990: Independent tests beside the speed work

2027-01-10. Status: a review.

Four tests of fixes ran on real processes, each by a model that had written none of the code. **The machine was overloaded, so none judged a promise of time. Each found new bugs.**

| Fixes | Finds | Made by a fix | Now |
|---|--:|--:|---|
| The earlier ones that had had no test: readers, backups and Kafka's port | 5 | 3 | BUG-6200, 6201, 6120, 6102 and 6103 |
| `retire`, the slow bucket, and Python's interrupted reads | 7 | 1 | In BUG-6200, 6204 and 5912, and 6205. BUG-6206 is open. |
| Kafka's leaders and groups, and quotas | 3 | 2 | BUG-6124 and 6105, and in 5880 |
| Compaction, and the SDK's fixes | 2 | 2 | In BUG-6121, which is partly fixed, and 5207 |

What mended the second, third and fourth tests' finds has had no independent test. Nor have BUG-5310, 5307, 5404, 5602, 5800, 5822, 5840, 5908, 5940 and 6100 to 6104, nor the changes to heals, placement, agreements and checkpoints.
For BUG-6202 and 5909, the load may not have reached the fixed path.

One fix added a field to a stored type with no version, so that 0.7.0's manifests would not have decoded. The test of formats caught it.

## The reproductions

On the code before the speed work, about 400 scripts that are listed as `fixed` ran, some of them amid the first fixes. These did not pass:

| Script of | What happened | Now |
|---|---|---|
| BUG-3814 | Its empty files are now refused under `--no-create`. | It omits that flag. |
| BUG-3812 | Its 1,040 trims take 0.4 s each, and it ran out of time. | It trims in parallel. |
| BUG-3782, across an upgrade | It had never run 0.6.0, since the rig reads the program's path as it is imported. | It does, and passes. |
| BUG-3053, with a short pause | Starved, it showed its bug. It passed three times when not. | That was BUG-3902. |
| BUG-5403 | Starved, its link did not carry the cluster even before the split. | On a quieter machine it passes. |
| BUG-3051 and 3327 | They fetch an older sarama, and ran without a network. | With one, both pass. |

The third test read those changes, and found them as strict. The fourth found one property no longer tested: that a load which two nodes cannot carry is not passed to a third. Its rule was deleted with the test (951).

## Seeds

Of 500 new seeds of `faults`, from 2027011000, one failed: BUG-6207. No new seeds of the other families ran. These had failed on 0.7.0:

| Seed | Cause |
|---|---|
| 1731700874 | BUG-6202, which is a stall, and no wrong answer |
| 1731701022 and 1731702246 | A lane that never had a record waits for an overrule, as in BUG-5703. |

## Leads

- At `retries=0`, single runs showed a few duplicates round a pause of 3.5 s, short cuts and resets of links. librdkafka doubled 39 records under a shared quota, on 0.7.0 too.
- HTTP's followers, and Go's and Java's tails from `oldest`, were not tried for BUG-6120.
- BUG-6202's fix also takes an older controller epoch's routes with fewer lanes, if no node offers newer ones.
- One check of a backup failed 16 s after an erasure, while far was evicting to its bucket. Its output was lost, and it did not repeat.
