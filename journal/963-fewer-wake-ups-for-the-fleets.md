# 963: Fewer wake-ups for the fleets

2027-01-10. Status: one change in use, and the rest not adopted. Code: `messages/urgency.rs` in `protocol`. [963-trials.patch](963-trials.patch) has the switches, the probes and their script, against 1b40df77.

**The problem.** At 79,000 appends a second, `crowd`'s 15 client threads took 2.7 of its 3.95 cores, and each woke up to twelve times in an interval. We guessed that wake-ups were the cost, and that far fewer would save a fifth.

## What is in use

A ping, a `Subscribe` and a `Cancel` no longer wake a batching node. They wait up to 2 ms for its turn or its start, and updates leave only at the turn in any case.
It was timed only together with [961](961-the-last-step-goes-at-once.md). `crowd`'s append p99 went from 11.8 and 10.8 ms to 10.9 and 10.5, and its CPU fell by under 1%, which is within the spread.

## What failed

Each ran for 5 s at the scene's peak, on a quiet 32-core machine, once or twice. Cells are server cores, and append p99 in ms. For `guards` it is the atomic p99.

| Trial | Without | With |
|---|---|---|
| Client threads read only four times in an interval, and the engine's answers end their sleep | `crowd` 6.26, 10.9; 6.10, 10.5 | 6.10, **13.0**; 6.07, **12.5** |
| The data thread does so too, once its records are committed | `guards` 9.36, 22.4; 8.26, 23.3† | 7.86, 22.4; 8.40, 24.1 |
| Pauses of 0.8 ms, and not 0.33 | `crowd` 6.54, 11.1. `guards` 8.62, 26.6. | 5.89, **12.5**. 6.90, **35.1**.‡ |
| No pause on the data thread | `narrow` 11.0, 14.8. `crowd` 6.54, 11.1. `bulky` 10.3, 16.3. | 10.3, 15.9. 6.62, 11.6. 10.5, 16.3. |
| The engine always on its own thread, and clients spread over all others | The same | 12.1, 16.6. 6.87, 10.4. 11.8, 17.7. |
| No warm reserve of memory | The same | 9.9, 14.5. 6.19, 11.1. 10.9, 16.9. |
| A precise timer in the SDK, and the turn at 70% | The same | `narrow` 9.7, 15.6. `bulky` 10.5, 19.3. |
| Ticks at the turn, with 961 and its losing round | The same | 11.7, 15.1. 7.02, 11.1. 10.0, 15.7. |
| The engine never leaves the data thread | `guards` 8.62, 26.6 | 8.13, 25.3 |

† These also have [962](962-a-checkpoint-stalls-less.md). ‡ `guards` also had no warm reserve.

**So the guess was wrong.** Whatever clearly saved CPU cost more latency than the targets have to spare. Equal runs of `narrow` and `guards` differ by up to two cores, which hides any smaller gain, and we did not find why.

Five more were run only on a host that withheld up to ten cores, and prove nothing: a client thread for each 2,048 clients, followers that apply a commit at the turn, no overrun, the turn at 65%, and delayed ACKs in the SDK.
The last sent 7% fewer packets in `crowd`. On loopback it may also only move the kernel's work out of the server's account.

## What stands in the way

| Scene | What is left |
|---|---|
| `crowd` | It needs 15% less CPU. Sending takes 2.3 of 6.3 cores, or 13 µs for each receipt, and a client's receipts are too far apart to share a packet. All of the engine's work on requests, records and commits is under 1. |
| `guards` | It needs 8% less CPU. Its profile is flat, as [716](716-a-guarded-agreement-allocates-little.md) found: the largest table, of tags, takes 0.24 of 7.4 cores. |
| `narrow` | Its append p99 is 12.4. A checkpoint still takes about 2 ms, and a tick took 2.7 at p99 on a busy host, by inference to log remote totals. The rest was not traced. |
| `bulky` | Sockets take 3 of 9 cores, for 240 clients that each send a node one or two entries at a time. Its p99 was not traced. |
| `medley` | Servers and load take 27 of the 32 cores at its peak, and their threads all wake at the same start. |
