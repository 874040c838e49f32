# 771: A thread whose reads are large does not pause

2027-01-10. Status: in use. Code: [`net/coalescing.rs`](../crates/node/src/net/coalescing.rs). It narrows [264](264-threads-are-chosen-at-start-up.md).

## The problem

`main` had an append p99 of 11 to 12 ms, against 10, with the machine a third full. Temporary probes timed each stage, on a quiet 32-core machine. A commit took 2 ms on tmpfs, where its write takes 0.2.

After two close reads, a network thread slept for up to a third of a millisecond, to gather lone requests. A record, its relay, the finished write and the ack each met that sleep, on the thread that also runs the engine.

## The stages

These are means, and p99s after a slash, in ms. The first four are times since the interval began. Each column is one run of 4 s.

| | `main` | No pause | No pause, relay or overrun | `full-load` | No pause or overrun, drafts of 4 MiB |
|---|--:|--:|--:|--:|--:|
| The engine begins | 0.22 | 0.10 | 0.11 | 0.52 | 0.31 |
| The record is built | 0.34 | 0.25 | 0.25 | 1.21 | 0.63 |
| The first follower has it | 0.77 | 0.53 | 0.61 | 1.89 | 1.44 |
| The second has it | 1.11 | 0.77 | 0.61 | 2.17 | 1.89 |
| From built to committed | 2.0/5.0 | 1.3/3.5 | 1.2/4.2 | 6.5/16 | 4.1/13 |
| From sent to the receipt | 4.8/8.8 | 3.5/6.0 | 3.7/7.5 | 10.8/22 | 7.7/19 |
| Intervals that [overrun](../crates/protocol/src/flow/interval.rs) | 55% | 0 | | 100% | |
| Append p99 | 11.6 | 9.6 | 10.6 | 24.2 | 22.8 |
| Server cores | 7.2 | 7.5 | 7.2 | 13.9 | 13.9 |

An entry also waits up to 4 ms in its batch. So a p99 of 12 leaves 8 for the round trip, which at 3 million is about its mean.

## The options

| Option | |
|---|---|
| Never pause | A thousand lone clients would each cost a wake-up. |
| Do not pause while a record is uncommitted | A region of 24 nodes gathers most just then. Not built. |
| **Pause only while a thread's reads average under 4 KiB** | In use. Such reads are batches already. |
| The same, but the bulk thread always pauses | No difference showed: `main` had 10.6 against 11.2, and `full-load` 35 against 20 on a noisy host. |
| No overrun, alone | `main` had 12.0, and a remote p99 of 150.5 against 145. |

**The gain in p99 is about 1 ms, which is as much as runs differ.** `main` had 11.6, 11.0, 12.0 and 10.9 with the pause, and 9.6, 10.6, 11.2 and 10.6 without. The gain in the commit is clear. No change in CPU showed, there or in `light` and `many-nodes`, which still pause.

## Wrong guesses

- That the wait was for a CPU, and a scheduler's setting would end it. `full-load` had a p99 of 19 and 21 as it was. It had 19 with slices of 0.1 ms for the threads on an append's path, 26 with `SCHED_BATCH` for the others as well,
  and 21 with `SCHED_BATCH` for all. `SCHED_IDLE` for the others gave 15 in four seconds of six and 18 in all, but it [can starve them](652-background-threads-give-way.md).
- That the relay was the slow step. Without it the last follower has a record 0.16 ms sooner, and the commit is no quicker.
