# A sweep of readers' number, width and clients

2027-01-08. Status: a measurement. It found [BUG-2761](bug-2761-many-new-tails-kept-dropping-out.md).

Each row ran once for 6 s, on four cores of a heavily loaded machine, so only large differences count. Each of three regions had one node. There were 20,000 appends a second over 10,000 shards.

| Readers | Shards each | Clients | p50 and p99, ms |
|---|--:|--:|--:|
| 1,000 polls a second | 1 | 1 | 12, 63 |
| 1,000, from ten readers | 1 | 10 | 9, 32 |
| 100 | 32 | 4 | 15, 39 |
| 20 | 1,000 | 4 | 26, 157 |
| 4 | 10,000 | 4 | 73, 133 |
| 5,000 tails | 1 | 1 | 10, 106 |
| 500 | 1 | 500 | 8, 30 |
| **300** | **32** | **4** | **1,647, 4,030** |
| 20 | 1,000 | 1 | 22, 416 |
| 20, which filled the four cores | 5,000 | 20 | 55, 2,294 |

## The cliff

| Change | When the 300 tails had caught up, in each run |
|---|---|
| None | 5 s to never, in four runs |
| A read is charged only for the records that it looks in | Never, in five runs |
| A cursor goes on joining though its own read is slow | Never, never |
| The window grows with the members | 4 s, 5 s |
| **The last two together** | 2 s, 3 s |
| And no request is repeated while the node is answering earlier ones (a3c72910, not kept) | 2 s, never |

"Never" means not within the run, of 6 or 8 s. The first guess was the token's allowance, but this cluster had no tokens. That change stayed, and is in every later row, because with tokens a read did grow dearer while it waited. Counting why cursors left then showed the window.

A new tail still begins with a read for each of its streams. To join first, and read only what is missing, would remove the burst.

## What a tail costs

In `narrow-tails` the SDK and the benchmark's checks take about 18 µs for each entry. No function has over 7% of that. Each entry wakes a reader whose state has left the processor's cache, and the reader visits all its cursors.
Those 300 tails made 700,000 such visits a second for 60,000 entries. One merge for all of a client's readers would avoid them. It was not built.

In one noisy run of `narrow-tails`, append p99 was 123 ms in the second in which the tails opened, and 13 to 24 from the fifth. So their start is much of that scene's p99.

## Large reads over HTTP

They ran at 174 to 188 MB/s, against 231 to 389 by `sennit read`. The caller spent three quarters of its time waiting for a page to begin, since a page is fetched and encoded before any is sent.
Keeping a reader from one page to the next would overlap those steps. It could then deliver entries that were trimmed between the two requests, so it was not built.
