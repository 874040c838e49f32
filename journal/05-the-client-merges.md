# The client merges a read's streams

2027-01-01. Status: in use. Code: `crates/client/src/machine/read/merge.rs`.
Repeat with `cargo bench -p sennit --bench alone read`.

A reader of 400 shards in three regions draws on 48 streams, on every node of its region. Something has to merge them.

| Where | What it costs |
|---|---|
| On a server | Every byte crosses the network twice, the server decodes every entry, and it holds buffers for each slow reader. A failover must rebuild the merge. |
| In the client | A reader is about 1,300 lines, which other languages must bind to or reach through HTTP. |

The figure that matters most is appends per server core, so the client merges, and we did not build the other side. A
server finds runs and hands over their bytes unread.

## Speed

`cargo bench -p sennit --bench alone read` has one reader merge 48 streams of 200-byte entries, whose lanes interleave
tick by tick, from a node that does no work. These were taken on a 32-core machine that was busy with other work (load
average 50 to 100), so the rates are floors. CPU is the samples that `perf` found in decoding, sorting and merging.

| Buffer | CPU per entry | Million entries a second, five runs |
|---|---|---|
| Whole 64-byte entries, sorted page by page | 211 ns | 4.1 to 4.6 |
| 32-byte places, sorted record by record, with stamps compared as one number | 152 ns | 4.2 to 5.6 |
| The same, touching each page first to warm the cache | 156 ns | 4.5 to 6.0 |

The second is what is built. The third saved no CPU, and was taken out.

## What went wrong

**Looking ahead was quadratic.** When a hold blocks a full buffer, the cursor searches ahead for the entry that ends
it. The first version kept only the entries that it needed just then. That is fine for one slow hold, but in an
overloaded region *all* holds are slow, and each search crossed seconds of log to gain one buffer. Now a search keeps
everything that ends a hold, and the next starts where it stopped. In the test written for this, a reader fetched its
stream 20.7 times over before, and 2.0 after. Offered a million appends a second on a starved machine, a tailing reader
finished 14 s after the last acknowledgement before, and 1 s after (one run each).

**A start is not an entry.** Used abroad, a bookmark waits until the region has admitted what it names. But a reader
that starts at the end begins at a *clock*, perhaps in an empty epoch that nobody will ever close or admit. Rounding it
down to the newest epoch with an entry would still make it wait, through a split, for entries that it never delivered.
So a bookmark keeps the two apart: `delivered` names entries and is waited for; `began` holds bounds, which only filter.

**The highest clock is not yet a start.** A quiet lane that is behind it could stamp a later append below it, and a
tail would skip that append. Opening at the end therefore floors the lanes that lag, and asks them again.

**The end can be behind the session.** A session that has taken on a remote context may know of an admission that
the lanes it reads have yet to adopt. A read to the end waits for them, so a session always reads what it has followed.

## How it is checked

`tests/merge` grows random histories, with holds, aborts, epochs, cuts and retention, serves them through a network that
loses and reorders, with buffers down to one byte, and compares each reader with the order worked out by brute force. Of
seven bugs planted in the reader, six were caught at once. The seventh, overlooking a trimmed admission, got a test.

## Memory

If a reservation stays open until a cursor's buffer fills, the cursor looks ahead for just the entry that closes it. So a reader's memory stays bounded.
