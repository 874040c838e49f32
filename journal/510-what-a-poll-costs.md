# What a poll costs

2027-01-08. Status: **in use**. Code: `storage/src/{admission_cache,cache}.rs`, `client/src/machine/read/admissions.rs`, `protocol/src/messages/urgency.rs`.

## A poll that has waited

[BUG-2760](bug-2760-a-late-poll-grew-dearer.md) has the cause. It was reproduced on four cores, with one node in each of three regions, 100,000 appends a second, and 2,500 polls that paused for 30 s.

| Option | Why not, or why |
|---|---|
| A cache of admissions in each client | It does nothing for readers with a client each, and a herd would fetch the same pages before any had arrived. |
| A read that lists the epochs which it awaits | It costs only what it reads. But it must follow the entries' pages, so every poll would take another round trip. |
| Full pages alone | Each admission is in a record of its own, so a page from disk takes 500 reads. |
| **Full pages where the reader's entries are dense enough, and a node keeps admissions longer than their records** | A poll's cost for each second that it covers no longer rises with its wait. It takes up to 32 MiB on each node, and about 0.05 cores over nine nodes. |

Only the last was built. Its two halves were not timed apart, nor was a search of an extent's table that stops at the wanted shard.

| After the pause | Before | After |
|---|---|---|
| Four cores of a heavily loaded machine | p99 was 20 s and rising, 20 s later | 0.1 s by then |
| The whole scene on 20 cores of a quiet machine | | Under 100 ms from the sixth second |

While it catches up, the disk's threads take 4.8 cores. About half of that is the kernel, since each chunk is a read of its own. A quarter is the extents' tables.

## Polls that keep up

Each ran once for 5 s, on one quiet 32-core machine. Each row adds to the one before. The appends alone take about 6 cores.

| | `many-polls`: server cores | Poll p50, p99 in ms | `polls`: server cores | Poll p50, p99 |
|---|--:|--:|--:|--:|
| Before | 8.49 | 13.8, 30.0 | 9.89 | 7.8, 17.9 |
| The admissions' cache; masks for the newest block; searches that stay out of the records | 8.40 | 13.2, 29.4 | 9.91 | 7.5, 18.0 |
| A batching node sends barriers twice an interval | 8.25 | 13.1, 29.2 | 9.80 | 8.8, 20.5 |
| And a read does not wake it | 7.90 | 11.9, 27.4 | 9.43 | 9.0, 20.4 |

The last row was timed for all reads. It applies only to the first request of a read that has an end, so that searches and replays wait for nothing.

**Pages are still built on the engine.** The guess was that finding them is most of a poll's cost. In profiles on four cores it was about 60 µs of the 470 that a poll of `many-polls` costs the servers, and about 160 of 1,300 in `polls`.
The rest is spread over sockets, wake-ups, checksums and rounds. A poll of `polls` carries 165 KB and has connections of its own, whose threads alone took 2.2 cores. Handing each page to another thread would add wake-ups, to move an eighth of the work.
