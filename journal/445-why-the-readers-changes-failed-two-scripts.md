# Why the readers' changes failed two scripts

2027-01-08. Status: in use.

## The problem

[390](390-readers-share-work-and-drop-out-by-shard.md)'s changes, with [380](380-what-limits-a-catch-up.md)'s prompt pages for every tail that is behind, cut `catch-up`'s stall from seconds to 74 ms.
They also failed two of the simulator's scripts. The prompt pages were blamed, and got a threshold of 128 KiB.

## Each change by itself

That guess was wrong: with the threshold, both scripts still failed. One build then had a switch for each suspect.

| Switched off | Local delivery on busy links, ms (under 100) | Delay by a move, ms (at most 50) | Wake-ups and updates for 100 entries |
|---|--:|--:|--:|
| Nothing | 110 | 70 | 118, 41 |
| **A remote record waits until its own lane has logged the admission** | 95 | 40 | 118, 41 |
| An idle reader does not follow admissions | 110 | 70 | 118, 41 |
| A subscribed reader's old alarm is cleared | 95 | 70 | 121, 41 |
| A feed outlasts a change of route | 110 | 80 | 118, 41 |
| A tail is not woken for entries that are not yet admitted | 110 | 70 | 160, 50 |

A reader hears of an admission from whichever lane logs it first, and then needs every lane's remote records. So the wait for the record's own lane held it up whenever one lane was moving or slow, and saved nothing.
That wait is gone, and so are the change for idle readers and the threshold.

The first figure is taken before the split, on links that the steady load nearly fills. Five other salts gave 40 to 75 ms, so its own seed is a hard one.

## A saving that was unsafe

The last row's change is gone too, though it saved a quarter of the wake-ups. It left a reader asleep until the stream's next update. From reading the code, a node sends none to a client that has no further entries and no watch,
so an entry could wait 2 s for the keep-alive. No run showed that. To bring the saving back, the node must owe such a client an update. Commit cdd65417 has the code.

## The result

Each scene ran once on a quiet 32-core machine, with no violation. The threshold's removal was not timed apart from the rest. It probably matters because a reader's pages shrink with what it has lately received,
so a starved reader may never get one of 128 KiB.

| Scene | Before | After | Target |
|---|--:|--:|--:|
| `catch-up` | 9.1 s | 5.5 s | 3.5 |
| Its longest local wait | 5,341 ms | 144 ms | 500 |
| `polls`, p99 | 22.7 ms | 20.2 ms | 25 |
| `tails`, p99 | 41.2 ms | 43.5 ms | 40 |
| `hot-shard`, remote p99, on different hosts | 369 ms | 586 ms | 200 |
| `paused-polls`, p99 from 10 s after the pause | | 40 ms | 25 |
| `stopped-reader`, the others' p99 | | 27 ms | 40 |
| `many-replays`, and append p99 beside them | | 1.5 s, 13 ms | 3.9, 24 |
| `replay`, entries a second | | 3.45 million | 4 million |

These ran on ten cores of a heavily loaded machine, at 30,000 to 50,000 appends a second, also with no violation:

- A reader of all shards stopped for 60 s, while 600 MB went by. The benchmark's peak memory was 1,196 MiB, against 1,165 without that reader. The largest node's was 1,127 against 941.
- Through five minutes of 1,500 polls a second, every poll was made and none fell behind. Each second's p99 ranged from 14 to 324 ms, with no trend. Five minutes at 5,000 a second have not run.
