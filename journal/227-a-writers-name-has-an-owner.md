# 227: A writer's name has an owner, and its lanes list its gaps

2027-01-08. Status: built. Code: `crates/protocol/src/region/epoch/names.rs`, `crates/protocol/src/state/numberings.rs`, `crates/client/src/machine/append/numberer.rs`.

## The problem

`was_committed` said no of entries that were in the log, after a restore, with a new token or in another region ([BUG-1601](bug-1601-a-named-writer-appended-everything-again.md)).
And it said yes of a lost append, once a later opening had gone past it ([BUG-1602](bug-1602-a-lost-append-was-called-committed.md)). The options below were reasoned about, and only the chosen ones were built.

## Telling a new name from one that was used elsewhere

| Option | Result |
|---|---|
| A writer is identified by a stored key from `new_key()`, and a plain name always gets an error | The least code, and it needs no other region. But the documented recipe would fail on its very first run. |
| Names are shared by all tokens, and regions copy each other's numbers | One token could fence another's writer, and numbers that are still on their way would be denied. |
| Each first opening asks the other regions' lanes | It learns nothing from a region that is down or retired, which is when a writer moves. Nor does it cover a restore. |
| **The first opening logs a claim beside the topics** | Chosen. The catalogue is already shipped ahead of the entries that follow it, kept through retention, and backed up. |

It costs each opening one more commit, on the epoch lane, and a name's first opening a round trip to the farthest region. Appends pay nothing.
A claim that no other region has confirmed could have been trusted, so that a new name works in a split. The recipe would then duplicate if it ran on both sides, so it is an error.
At first an opening gave up at once if a region was out of reach. That failed the recipe on a cluster that had just started, whose regions had yet to ping each other, so it now waits a second.

A region that finds the name taken logs no claim. Otherwise one mistaken start elsewhere would cost the rightful owner its name. A claim carries an outline of its token's grants, so that tenants with no shard in common still learn nothing of each other.

The error comes from `was_committed`, which changes its type in Rust. Failing the opening would have kept the type, but `append --writer` and other uses that only fence are right in any number of regions. `None` would have had the recipe skip the entry.

## Telling a lost append from a committed one

| Option | Result |
|---|---|
| A lane keeps the first and last number of each of eight openings | An opening can also skip a number in between. And the recipe would fail for good at its ninth restart. |
| Every batch lists its numbers | A byte for each entry, on the wire, in the log and in the lane's state, which would have to forget. |
| **A batch lists only the gaps that it opens or fills** | Chosen. A writer that counts up by one sends nothing. One whose numbers are sparse sends a range for each entry, and can ask only about its last 1,024 on a lane. |

A number that `was_committed` has just affirmed makes no gap when it is skipped. Without that, each restart of the recipe would add one on each lane.

An old atomic append used to get `None`, which the recipe skipped, rightly if it had always been followed. As an error, that would stop the recipe after 4,096 of them. So every 512 numbers, a writer also says how far all its atomic appends are committed.
