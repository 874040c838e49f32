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
