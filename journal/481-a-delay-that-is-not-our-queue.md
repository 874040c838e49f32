# A delay that is not our queue

2027-01-08. Status: not in use. The code is in 70f62dc5.

## The problem

On separate machines, a catch-up is half as fast with the pacer as without (BUG-1121), and no script showed that. Their jitter changed every 20 ms, so the pacer saw it fall, and learned it.
If each node's delay changes only once a second, with the same mean of 5 ms, it looks like a standing queue. The backlog then gets about what class 3 alone would give it.

## What was tried

The pacer subtracts a *foreign* delay of up to 40 ms from its readings. These are from the simulator, with three seeds for the share.

| A delay is foreign if | Share of the spare bandwidth | Appends beside replays: median and p90, ms |
|---|--:|--:|
| **Never** | 0.26 to 0.27 | 3.3, 7.1 |
| It stays level through cuts of 30% | 0.26 to 0.28 | 14.4, 15.0 |
| It stands while class 4 uses under 2 MiB a second, which then goes back to full speed | 0.68 to 0.76 | 3.3, 7.1 |
| Either | 0.85 to 0.95 | 14.4, 15.0 |

The first rule also fires on a real queue, probably because a full socket buffer gives a level delay too. With it the script of replays failed, since pages were sent twice.
The second misses the aim of 0.7. By reading, it also gives background work full speed on a link that appends alone have filled, which is BUG-395's case. Neither was run on real nodes.

A cure needs a second signal, such as how much the node's card is carrying beside the most that it has carried.
