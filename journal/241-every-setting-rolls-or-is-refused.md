# Every setting rolls, or is refused

| | |
|---|---|
| Date | 2027-01-08 |
| Status | In use |
| Code | `Routes::max_entry_bytes`, `HardState::check_regions`, `RangeMap::wanted_copies` |
| Repeat | `cargo test --workspace --test sim -- rolling_changes` |

## The problem

The refusal of a large entry says to raise `max_entry_bytes`, and doing so stopped the region (BUG-1612). So the other settings were rolled through a region too:
all of `[tuning]` in the simulator, there and back, and most of the rest with real processes in three regions, by the documented loop.

| Change | Before | Now |
|---|---|---|
| All of `[tuning]` but `replicas` | It rolled | |
| `replicas`, from 1 to 3 | Short of a copy for as long as the nodes differed (BUG-1741) | It rolls |
| `threads`, `max_clients`, `log`, `tokens`, `zone`, the sizes under `[storage]` | It rolled | |
| A quota or a reserve that leaves no room | `status` stopped the loop at the first node, and appends went on | |
| `shards`, a node's `id` | The same | |
| A region's name | It rolled. With `{region}` in its bucket, `status` stopped the loop. | |
| A region is removed | **Healthy throughout, and reads stopped** (BUG-1740) | The first node refuses to start |
| Two regions are swapped | Entries were shown under the wrong region | The first node refuses to start |

## The entry limit

It could have become a setting of the region, committed in the epoch lane. That moves a documented setting, and needs a migration. Nothing needs agreement: only the head checks an entry.
So each node sends its own limit with its routes, and a client takes the least. The least, because a head refuses a whole batch for one entry, and any node may become the head.
A batch that is in flight just as the first node lowers the limit can still be refused whole. That refusal is definite.

A node used to cut off a request that was larger than its own limit. A client with an entry from before the change would have sent it again for ever, so the bound is now the highest possible limit.

## Copies

The count could have gone into the map. But it need not outlive a leader, and that would change a stored format. It rides on `Leading`.
Excusing short ranges in `status` during the restart was the easy way, and would have let the loop stop a node that had a range's only copy.

## Regions

A node may rightly know of a region that its file lacks, while one is being added. So it compares the file with the one that it last ran with, and not with the map.
Only regions that have been met count, so that a mistaken `add-node` can be undone. A folder has this protection once this release has run on it.
A client's file is checked only for the place of its own region. If two others are swapped there, it shows their names the wrong way round, as it would if they were renamed.

## Not done

Turning TLS on by a rolling restart needs a port that takes both for a while, and a setting to end that. It was not built.
