# 812: Thousands of followers over HTTP

2027-01-10. Status: in use. Code: `crates/http/src/stream/`.

## The problem

Each follower had a reader with 2 MiB of buffers, so a node served 256. For 5,000 that would be 10 GiB.

## Options

| Option | Why not, or what it costs |
|---|---|
| Smaller buffers for all | A cursor holds a whole record however small its share, and a replay would be slow. |
| Close followers that are slow | A plain `curl` would not come back. |
| **Buffers only for those that are behind** | A stream that loses its reader opens another at its bookmark, and fetches again what that had fetched ahead. |

A follower that keeps up shares its client's subscriptions, and holds almost nothing. One that has more than a piece ready must have one of 128 buffers, or close its reader and wait for one.
One whose caller takes nothing is never polled, so a sweep closes its reader after a second.

The first draft called a stream behind whenever it filled a piece. With `limit=1` that is every entry, so it now counts the bytes since the reader last had nothing ready.
