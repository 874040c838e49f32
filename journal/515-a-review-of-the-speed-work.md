# A review of the speed work, and of the fixes beside it

2027-01-08. Status: a review.

Someone who wrote none of it read the changes to the product and its tests from a9c94f46 to 67de5464. Nothing was built or run. The new Kafka scripts and the lab's proxy were not read.

## Bugs

Both were in the fix of [BUG-2651](bug-2651-a-new-region-took-over-a-third-regions-trim.md), and need a retired origin. In each, a new region took over one survivor's trim though another had the entries. 51a9ae74 fixes them.

- Survivors were compared by one stamp each, though a cutoff is for one shard. A script now covers that.
- One lagging replica could make its whole region seem to have nothing more. No script covers that.

## What held

| Change | Why it is safe |
|---|---|
| A record keeps its checksum | Each byte of a frame is still summed before its message is used. A changed record is a new one, with no sum yet. |
| Writing to a peer without its task | A write that is partial, pending or failed wakes the task. |
| Polling only woken connections | The flag is set before the poll. A wake, a read or a new connection clears it. |
| Striping without copies | Bytes skip a buffer only when it is empty, and they come next in the stream. |
| Scanning copies only after a change | Records arrive in one place, which sets the flag. Each tick makes the report afresh. |
| The cache of admissions | A jump of the tip, a release, a bundle or a gap empties it. Trimmed ranges bypass it. |
| Barriers twice an interval | They are only sent later, and the start and the turn visit every lane. |
| Finding an offset | A count checks every guess. |
| Segments that wait for reuse | Compaction passes over them, and they go once the log slows or room is short. |

No `unsafe` was added, and no trial's switch is left.

## Changed tests

No test's limit or seed was loosened.

| Test | Change | Verdict |
|---|---|---|
| Two of Kafka's, in 6c4b18ba | A gap is reported at the second attempt, and not the first. | As strict. Both codes are asserted. |
| Five tests of open bugs | They must now pass. | Their bodies are unchanged. |
| `pacing.rs` | The jitter's period is a parameter. | The old scripts have the same 20 ms. |
| Two new scripts in `new_regions.rs` | The new region meets the third region first. | Stricter. |
| `nor_is_it_if_the_segment_is_old`, which is new | It failed at first. It was given larger records and segments, and now forbids packs, not all compaction work. | Weaker than its first form. The older test beside it is unchanged. |
| `tails_join_though_their_own_reads_are_slow`, which is new | Its mutant was deleted. | **It passes without its fix,** as [BUG-2761](bug-2761-many-new-tails-kept-dropping-out.md) says. |

## Doubts

- A new region that reaches an origin only through a third region now waits, if that region has trimmed more. Promise 8 says that entries flow along any path, and only the limits on retention give this exception.
- If two survivors have trimmed different shards of one record, a new region still takes over one of those trims.
- BUG-2605 is closed by a recipe's order, which nothing enforces. BUG-395 and BUG-397 are closed by measurement, with no cause traced.
