# Where an append's time goes

2027-01-08. Status: one change in use, and the target of 10 ms is missed. Code: `machine/cadence.rs` in `client`.

## The problem

Append p99 was 14 ms in `main` and in `many-clients`. A receipt says how long its batch waited at the node, so a client can split the time. e49c42b6 has the probes, the options and the script `x.py`.
Each row is one run of 4 s on a quiet 32-core machine. Times are p50/p99 in ms. Gathering is that of a batch's first entry, and the mean entry waits half as long.

| Scene and option | Append | Gathering | Of that, a late timer | At the node, before the start | From the start to the receipt | Server cores |
|---|--:|--:|--:|--:|--:|--:|
| `main` | 8.5/14.1 | 3.4/4.3 | 0.1/0.8 | 1.3/3.1 | 4.5/9.2 | 10.7 |
| A precise timer | 9.2/17.7 | 3.2/4.4 | 0.2/1.1 | 1.3/3.3 | 4.8/11.2 | 10.9 |
| The engine reads its sockets once more before a start | 9.0/16.2 | 3.3/4.5 | 0.1/1.0 | 1.4/2.8 | 4.7/9.4 | 11.2 |
| Both, and a quarter of the margin | 8.8/15.8 | 3.1/4.3 | 0.2/1.1 | 0.9/3.3 | 4.8/10.1 | 10.9 |
| Those three, and no coalescing | 8.8/16.9 | 2.5/5.0 | 0.2/1.8 | 1.0/3.5 | 4.0/9.7 | 10.8 |
| Those three, and an interval of 3 ms | 9.5/16.6 | 1.9/4.2 | 0.3/1.6 | 0.8/2.8 | 5.1/10.5 | 12.4 |
| `many-clients` | 7.0/14.2 | 0.7/4.7 | 0.2/1.2 | 1.7/3.8 | 3.7/10.0 | 3.5 |
| A precise timer | 6.8/13.5 | 0.4/4.2 | 0.1/0.7 | 1.3/3.8 | 3.6/8.8 | 3.4 |
| **Sparse clients send at once** | 5.8/10.4 | 0/0.1 | 0/0.1 | 2.1/3.8 | 3.5/7.9 | 3.5 |
| That, the extra read, and no coalescing | 4.7/10.2 | 0/0.1 | 0/0.1 | 1.5/3.8 | 2.5/9.7 | 3.7 |
| 20,000 shards | 6.9/14.3 | 2.9/4.3 | 0.1/1.0 | 1.1/3.1 | 3.0/10.6 | 6.6 |
| With the three | 6.1/13.0 | 3.1/4.2 | 0.2/0.9 | 0.6/2.5 | 2.6/9.2 | 6.3 |
| 10 KB entries, with the three | 6.5/11.0 | 2.3/4.3 | 0.1/1.0 | 0.5/3.4 | 3.1/5.8 | 8.7 |
| And an interval of 2 ms | 4.1/7.6 | 1.1/2.3 | 0.1/0.7 | 0.1/1.8 | 2.2/4.7 | 10.4 |
| 10 KB entries, with no interval | 2.7/6.8 | | | | | 16.2 |

## What was chosen

- **A sparse client waited twice.** It held an append for a time that it had guessed from one receipt, and then missed the start. It now aims only after 16 receipts with no lapse.
- **In `main` the client's aim is good.** Most of the time is replication, which takes 0.7 ms on an idle cluster. The timer, the margin and the extra read gained nothing there, so they stay as they were.
  A smaller margin also cost atomic appends 1.4 ms at the median.
- **Entries of 10 KB still batch.** They come near 0.4.0's latency only at nearly its cost. `tuning.round` makes that trade.

Our wrong guess was that timers of whole milliseconds made many of a busy client's batches late. Such a client also reads the clock as it submits.

## Trials in the node, not adopted

0011b598 has these, with one run each. The host varied: plain `main` had a p99 of 13 to 22 ms, on 9.9 to 11.2 cores. So the rows for `main` prove nothing.

| Option | Scene | Append | From the start to the receipt | Server cores |
|---|---|--:|--:|--:|
| None | `light` | 5.5/8.3 | 1.9/3.7 | 3.7 |
| | `many-clients` | 5.7/11.5 | 3.4/9.8 | 3.4 |
| | `main` | 9.1/18.2 | 4.7/9.2 | 11.2 |
| | 20,000 shards | 6.9/11.3 | 2.9/7.5 | 6.4 |
| No coalescing on the engine's thread | `light` | 4.8/7.5 | 1.2/2.5 | 3.5 |
| | `many-clients` | 5.3/11.8 | 3.0/11.4 | 3.4 |
| | `main`, where an engine moved to its own thread | 10.2/19.6 | 4.9/10.9 | 14.3 |
| The turn at three quarters | `main` | 8.1/13.2 | 3.8/7.8 | 9.8 |
| The engine always on its own thread | `main` | 8.8/15.4 | 4.6/9.6 | 11.8 |

The first two deserve more runs. Both keep other work from delaying acks and receipts.
