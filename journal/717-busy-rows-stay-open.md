# A table keeps its busy rows open

2027-01-10. Status: adopted. Code: `crates/protocol/src/state/paged_map.rs`.

## The problem

A [paged table](200-a-lanes-tables-are-paged.md) kept 4,096 rows decoded. With more writers or shards than that in a lane, most uses of a row copied two pages of 3 KiB, on each replica.
With 6,000 writers in one lane, deduplication took 56% of the engine. Fewer lanes bring that cliff nearer.

## The options

| Option | Its cost |
|---|---|
| A larger constant | A flood of writers that append once would fill it, and every checkpoint would encode them all ([BUG-361](bug-361-a-full-lane-state-stalls-the-region.md)). |
| Close a row once it has been idle for some seconds | The state has no clock, every row needs a time, and a flood within those seconds fills it too. |
| **A row that is opened again brings its own room, which fades** | One counter for a table. It is steady when one use in about 300 opens a row. |

The room is bounded by what a checkpoint may encode, which is 1 MiB for a table: about 15,000 writers, or 40,000 shards of one origin, in a lane. A test holds the writers to that.
Beyond the bound, the share of uses that open a row rises gradually. The room fades by uses and not by time, so a lane that goes idle keeps its rows open.

A table that is decoded gets the room that its open rows take. Without that, its first change would close them all in one step.

## Figures

µs of the three engines' threads for each entry, with three lanes, on four cores of a busy VM. Each is one run, sampled for 4 s, and equal runs differ by up to a quarter. "After" also has [716](716-a-guarded-agreement-allocates-little.md).

| | Before | After |
|---|--:|--:|
| 2,000 even shards, 100,000 a second | 6.8 | 6.6 |
| 20,000 | 15.1 | 7.0 |
| 600 clients, 15,000 a second | | 36 |
| 6,000 | 50 | 42 |

All of the servers' threads took 1.22 cores with 600 clients, and 1.61 with 6,000. That is a third more, where the aim is a quarter. Most of the difference is outside the engines.
The machine's limit of open files allowed no run with 10,000 clients. A checkpoint's pause was bounded in bytes, and was not timed.
