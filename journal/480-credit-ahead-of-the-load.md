# Credit ahead of the load

2027-01-08. Status: in use. Code: `ship/inflow.rs`. The switches and the trace are in 5084007c.

## The problem

`catch-up` took over 4 s against a target of 3.5, and `hot-shard`'s remote delivery had a p99 of 400 ms against 200.
A trace of each node's windows, five times a second, showed that the pacer never cut its rate in `catch-up`. But copying took 0.8 s from the first records to full speed, since only an eighth of each burst's speed was trusted.
The hot spot begins all at once, and needs 28 MB in flight. Its session had a few MB, which about triple in each round trip.

## What was tried

These are single runs on a quiet 32-core machine, and none had a violation. `catch-up` was ended 7 s after the heal.

| `catch-up`; each row adds to the one above | Seconds | Longest local wait, ms | Append p99 in its worst second, ms |
|---|--:|--:|--:|
| Before | 4.38 | 117 | 17 |
| **Trust all of a burst that is over 100 MB/s, or too quick to time** | 3.65 | 297 | 15 |
| Let copies add 6 ms to a write, not 2 | 3.58 | 344 | 23 |
| No pacer | 3.49 | 276 | 21 |

| `hot-shard` | Remote delivery p99, ms | In its first three seconds |
|---|--:|--:|
| Before | 459 | 522, 426, 151 |
| A session with no backlog has credit for 4 s of its traffic | 215 | 256, 148, 146 |

That credit was still under 28 MB, by estimate, so it is now 8 s, and 64 MiB at most. If such a link suddenly slows, more can queue for it than before.

## What is left

A node stores 600 to 700 MB of copies a second while over 100 MB wait in its memory, and writes that are three times as large add little. So the limit is now in storing them, and not in shipping.
Each of the four nodes has 1.6 GB to store, which takes 2.5 s.
