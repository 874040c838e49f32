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

A follower that keeps up shares its client's subscriptions, and holds almost nothing. One whose reader holds over 48 KiB, or may be about to, must have one of 128 buffers, or close its reader and wait for one.
One whose caller takes nothing is never polled, so a sweep closes its reader after a second. Followers also take their turns on the thread apart from their token's requests.

## Measured

One node had 5,000 followers of a topic of 16 shards on 4 lanes, without TLS, on four busy cores. A burst was 1,000 entries of 200 bytes. The figures are the whole node's peak memory, in single runs, from 0.1 to 0.2 GB with no follower.

| Design | Load | Result |
|---|---|---|
| All | At rest | 0.55 to 0.67 GB |
| Behind once it has sent 64 KiB without a pause; pieces of 64 KiB | None reads, from the beginning | 2.4 GB. A piece's vector had doubled, and the connection held two. |
| The same, with no turns for followers, in a debug build | None reads; bursts | The thread took so long to go round that it refused appends as stalled. |
| Pieces of 32 KiB, with no spare room, and turns | None reads; ten bursts | 4.5 GB. Each reader decoded its pages and yielded before it gave any. |
| Ask the reader after every poll what it holds, and whether it is at its streams' ends | The same, and one burst that all read | 1.6 GB. But after 5 s only 128 finished every 2 s. |
| **The same, and no buffer for a reader that has had nothing for 60 ms** | One burst that all read | 1.7 GB, and all had it within 5 s, in a debug build |

The two seconds were a read's lease. A page that ends by its size is not marked as the end, and the node sends no empty one until the lease runs out. To send that at once would be the better fix, since such a cursor also joins its subscription late.

Each quiet follower wakes twice a second to check its token, which for 5,000 takes about 15% of a core.
