# 960: Where the fleets' time goes

2027-01-10. Status: measured. Code: 78080a16 with probes, which are in [963-trials.patch](963-trials.patch). The table was measured before any change was chosen, and written down after.

**The fleets' CPU is flat: no part of Sennit's own work takes much over a tenth of it, and the largest single cost is sending one packet for each receipt.** Their tails had two causes that could be removed:
[an agreement's last step](961-the-last-step-goes-at-once.md) waited for two rounds, and [a checkpoint](962-a-checkpoint-stalls-less.md) stopped a node for up to 9 ms.

A quiet 32-core VM ran servers, load and readers, with logs on tmpfs. Each column is one run, and none had a violation. `medley` and `bulky` miss by most. `medley` ran whole, and was profiled at its peak.
The others ran for 5 s at their peak rates. Times are in ms.

| | `medley` | `bulky` | `crowd` | `guards` | `narrow` |
|---|---|---|---|---|---|
| Appends a second | 134,000 | 462,000 | 175,000 | 144,000 | 160,000 |
| **It took,** in server cores | 13.5 | 11.0 | 6.7 | 8.6 | 11.3 |
| The profile's samples, in cores | 13.9 | 9.2 | 6.3 | 7.4 | 8.2 |
| **The limit:** those in sockets, files and copies | 5.3 | 3.7 | 3.0 | 2.1 | 2.4 |
| Acknowledged: half, 99% | 8.4, 30. 90% took 17, and the last 145. | 12.7, 23 | 6.8, 13.4 | | 6.9, 15.0 |
| Atomic: half, 99% | 20, 56 | | 16.6, 26 | 8.3, 27.5 | 16.8, 31 |
| Read in its region: half, 99% | 22, 60 | 15, 26 | 11, 25 | 18, 32 | 13, 31 |
| **Sending; receiving** | 3.1; 0.9 | 2.0; 1.0 | 2.3; 0.4 | 1.0; 0.5 | 1.4; 0.4 |
| **On disk,** or in its threads | 0.6 | 0.4 | 0.2 | 0.6 | 0.5, and 0.4 for indexes |
| Threads: clients; data and engine | 4.3; 5.3 | 4.9; 3.9 | 4.5; 1.7 | 1.4; 4.6 | 1.1; 4.9 |
| **Computing:** requests; commits; records | Own code 6.6 in all | 0.8; 0.4; 0.7 | 0.4; 0.3; 0.2 | 0.7; 0.5; under 0.2 | 0.3; 0.4; under 0.2 |
| The load's and readers' cores | 10.7 | 12.0 | 7.2 | 5.9 | 6.3 |
| **Waiting** | For a CPU, 6.5 cores' worth of the servers' busy threads, with 6.4 idle | Not measured | | | |
| **Why the last were last** | 22 threads were runnable in the worst seconds, and 11 in the best. The longest to wait was always the load's. | Not traced | Checkpoints, in part | Not traced | Checkpoints, in part |

The limit takes the clients' packets as given: each append of `crowd` is one request and one receipt. Profiled runs have longer tails: `bulky`'s p99 was 16 without `perf`.

In a probed run of `medley` at its peak, with some trial switches on, a commit took 4.5 ms at the median and 11 at p99, though its write took 0.1 and no kind of round took over 0.9 at p99. Receipts then took 1.1 and 4.6 to leave.
So by inference most of a commit is threads that wait for one another's cores.

## After the changes

These are whole scenes on a quiet VM, with [961](961-the-last-step-goes-at-once.md), [962](962-a-checkpoint-stalls-less.md) and [963's one change](963-fewer-wake-ups-for-the-fleets.md). Each is one run, and `spikes` two. The profile was not made again.

| Scene | Appends a core | p99 | Verdict |
|---|--:|---|---|
| `surge` | | | Passes |
| `spikes` | 146,000; 140,000 | Append 9.0; 9.4. Atomic 20.9; 21.5. | **Passes,** which it did not |
| `crowd` | **23,700** of 28,000 | Append 9.9, atomic 19.7 | Misses only its CPU |
| `narrow` | 17,900 | Append **12.4** of 10 | Misses only that |
| `guards` | **12,900** of 14,000 | Atomic **22.4** of 22, and its median **7.1** of 7 | Misses by 8%, 2% and 2% |

`bulky` and `medley` ran only at their peaks, once on each side. `bulky` went from 10.5 cores to 9.9, and its append p99 from 16.8 to 16.1. `medley` went from 14.6 to 14.7, and **from 26.9 to 31.5,** where an earlier run of the old code had 34.
Both still miss by far. **So two of seven pass, and the goal was four.** [963](963-fewer-wake-ups-for-the-fleets.md) says what stands in the way.

## What three recent fixes cost

a627e37e and 78080a16 ran all seven scenes, shortened, in three pairs. No difference showed in CPU. In `medley` the append p99 was higher after in each pair: 15.5, 17.5 and 16.6 against 18.2, 18.8 and 18.4. That was not traced.
The figures below are from a busy machine. No cost was large enough to remove, and nothing here explains the 0.3 ms that [921](921-what-the-first-fixes-cost.md) saw in `main`.

| Fix | How it was timed | Its cost |
|---|---|---|
| [Keys on guarded shards](bug-5205-an-untagged-entry-is-invisible-to-guards.md) | The head's own code alone, optimised, on batches of 100 | On a watched shard, 0.76 µs for a new key, of which 0.32 is its SHA-256, and 0.46 among 100 keys. On the lane's other shards, 0.02. No fleet has keys. |
| The queue of waiting appends (BUG-5901) | The SDK's `alone` benchmark at both commits, side by side | None shows: 1.5 to 1.8 µs an append after, and 1.2 to 1.7 before. Appends that do wait were not timed. |
| Readers' leases (BUG-5101) | Only its reading of the clock | 0.07 µs for each call of `next` or `next_batch`. The reading half of `alone` did not finish in a minute at either commit. |
