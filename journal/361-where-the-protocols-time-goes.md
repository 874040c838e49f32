# Where the protocol's time goes

2027-01-08. Status: two cuts adopted, and neither timed. Code: `record.rs` in `wire`, and `state/seeded_map.rs` in `protocol`.

## The problem

The protocol's thread is 60% busy in `main`, and its profile by function is flat. This one is by caller, from one run each on a quiet 32-core machine, in percent of that thread.

| | `main` | `many-lanes` |
|---|--:|--:|
| **The driver and the kernel** | 49 | 35 |
| Storing copies, with the walk for tombstones that has since gone | 9.0 | 11.8 |
| Committing records, at heads and followers | 8.9 | 9.4 |
| Making records | 5.8 | 5.9 |
| Requests | 5.0 | 5.2 |
| Steps of agreement, and entering epochs | 4.7 | 3.9 |
| Retention, and the store's background jobs | 2.7 | 6.4 |
| Totals of remote streams | 2.1 | 1.8 |
| Choosing what to ship | 1.8 | 3.1 |

## What was done

| Change | What the profile gave that work in `main` |
|---|---|
| A record keeps an outline of its chunks' headers, made while its bytes are in the processor's cache. It takes 40 bytes for each chunk. | Up to 4%, in three later walks |
| Tables of writers and shards use aHash with random keys, and not SipHash. `foldhash` has a licence that is not allowed. | Up to 2% |

## Wrong guesses

- **That requests were the main cost.** They are 5%, and about 2% more at commits, so one request for all lanes would save little inside the protocol.
- **That naming every lane's progress in each record (C10) matters.** It is inside the 2.1% that `apply_record` itself takes with 64 lanes.

## Seen, and not changed

- `oldest_ready` scans every mirror for each batch that it stores.
- A tick falls on every fifth start, and runs before that start's records are made.
- A client aims to be 1 ms early for the start, and its default timer counts whole milliseconds. A batch that is late waits 4 ms more. How many are late was not measured.
