# 745: A check of splits, compression, guards and freeing

2027-01-10. Status: a measurement, by a tester who wrote none of the code. It ran on real processes, in `dev` builds from `b3e8cca1` to `cada580d`.
Everything shared four cores with compilers, on a host whose load was 60 to 85. So it judges answers, and shows nothing about times.

## What it found

- **[BUG-4445](bug-4445-no-way-on-after-a-loss-in-a-parent.md).** After a loss in a parent, a reader of a shard that had moved was told to go on from the end, and so skipped the child's intact entries. It showed in three of the first five runs that lost data after a split. With the fix in the client all three passed, the third at a second try, since its first ended as below.
- **`admin grow` failed during an election,** with "no region has a controller". That was seen once, as a node was killed in a cluster of one region. The manual says that a node that is down does not hold it up.

No run lost, doubled or reordered an acknowledged entry, other than by destroying all of its disks.

## The runs

| Run | What it did | Result |
|---|---|---|
| `overrules.py none` | Four rivals' transfers on 2 to 6 of 18 accounts, among kills and pauses, as 3 lanes became 9 | 422 transfers, each on the balances that it had read |
| `overrules.py whole`, three runs | One to three lanes overruled at once, with a whole disk | No gap, and nothing lost |
| `overrules.py old` and `empty`, nine runs | One to four lanes overruled at once: parents, children and the epoch lane | Each shard that lacked an atomic entry had a gap before its place. BUG-4445. |
| `growing_walk.py 1` | 900 steps against the model, as one lane kept splitting | Passed, and a restore had what was left. The check of appends after a restore was itself wrong twice, and then passed in a walk of 110 steps. |
| `freeing.py`, one region and two | 18,000 entries of zeros, JSON, noise and mixtures, with trims in mid-chunk, deletions, expiry, wipes and three splits. Then a restore. | Every start and offset agreed. With one region the bucket ended at 3.7 MiB, against 15.5 before rewriting was built. |
| `growth.py main`, seed 7 | Three regions, 2 lanes to 8, seven faults with damage and wipes, and payloads that compress, through Python, HTTP and the command line | All 18 checks of answers were kept, over 54,064 appends. **All six timed checks that had a chance were late:** the median append took 0.9 s. |
| `growth.py kafka_clients`, with 12 nodes | 2 lanes to 12 | **No verdict.** The proxy of `sennit dev` starved, and the cluster was called unhealthy. |
| The same with nine nodes, and no compiler at first | 2 lanes to 8 among ten faults, with idempotent producers, raises, trims and groups of both kinds | Every check passed, over 88,842 records |
| 1.5 GB of zeros | Stalled readers: four native, six of HTTP, and Kafka's of 64 partitions | The client's peak was 80 MiB. The node's was 624, of which Kafka's added 278. |
| Heavy readers that also append | 35 clients that were dropped, revoked or finished, amid 33 moves between threads | 21,246 appends in order. Each revoked reader was cut off. |
| A frozen client that had been skipping pings | Seven times, just after a node was frozen for 0.3 to 2.6 s | Nothing of it appeared later than 2 s |

One run of `overrules.py whole` overruled nothing, so the script now fails if no lane waits. One of `freeing.py` used a client from before a change of the unreleased protocol, and its first trim timed out.

**Not run:** power cuts that undo unsynced writes, S3 in place of a folder, a new region, weights, and a failover under a load that cuts windows to one request.

## The fault tests that were changed

Those that [710](710-compress-once-at-the-head.md) changed are as strict as before, now that small payloads can be found on a disk again. `World::spoil` now fails if it finds nothing, and every script that uses it passes.
The tests of retries and of the engine's moves, which [720](720-batching-behind-a-node-that-lags.md) and [722](722-clients-move-by-load.md) changed, are as strict or stricter.
`overload.rs` had been loosened to allow 1% more requests than appends. Its first limit holds, and is back.
