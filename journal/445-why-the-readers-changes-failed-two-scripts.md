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
