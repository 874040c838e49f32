# 735: A poll takes two round trips

2027-01-10. Status: in use, but for the third change, which [770](770-a-polls-reads-are-spread-again.md) undid. Code: `machine/{history,follow}.rs` and `machine/read/{end,merge}.rs` in `client`.

**The problem.** A read from a bookmark to the end took up to four round trips: `Verify` for each remote anchor, `End`, the reads, and then `AdvanceClock`.
The end was the highest clock among its lanes and the epoch lane, and every lane had to reach that, even if the poll had found nothing.

## The design

| Change | Why it is right |
|---|---|
| **A remote anchor needs no `Verify`** if a node has shown this client that record, or a later one of the same block, and the place is admitted. | A copy loses records only by a restore or an overrule. The client forgets what it was shown at any routes, overrule or closed connection. |
| **A read ends once each lane has given all that it had** when it answered `End`. It waits for another lane's clock only to place an entry. | By Q1, nothing acknowledged or delivered on the lane is beyond its own answer. The entries still come from the same merge, so they are a prefix of the region's order. A bookmark moves only with entries and raises, and each lane is still read past the newest fence. |
| **A poll whose lanes have one head reads its remote streams there too,** and not at each origin's gateway. | Every replica has all that is admitted. The requests then share a packet. |

A reader that begins again, for a raise, a split or a new region, goes to the one highest end as before.

## What each gains

In the simulator, which has no CPU limit: 16 lanes, 4,000 shards and 20,000 appends a second, with a client for each poller. Each row adds to the one before.
A packet is the requests that a client sends to one node within 20 µs.

| | One shard, two regions: requests | Packets | p50; p99 in ms | Ten shards, four regions: requests | Packets | p50; p99 |
|---|--:|--:|---|--:|--:|---|
| Before | 6.6 | | 3.3; 9.4 | 51.4 | | 8.6; 14.3 |
| No `Verify` | 5.6 | 4.3 | 3.0; 10.0 | 48.1 | 10.1 | 8.2; 13.7 |
| Each lane's own end | 5.2 | 3.9 | 1.3; 3.2 | 41.7 | 6.7 | 1.6; 6.7 |
| One node | 5.2 | 2.9 | 1.3; 3.2 | 41.7 | 6.7 | 1.6; 6.7 |

With one shard and three regions, the last change took the packets from 4.7 to 2.7.

On a quiet 32-core machine, with [736](736-updates-leave-out-quiet-streams.md) too, in one run of 8 s on each side. The servers' cores changed by under 2%, except in `narrow`.

| Scene | Poll p50 in ms, before; after | p99 |
|---|---|---|
| `narrow` | 12.7; 7.3 | 31.7; 23.6 |
| `medley` | 13.4; 8.8 | 30.3; 22.9 |
| `many-polls` | 12.9; 9.7 | 27.4; 24.8 |
| `guards` | 8.5; 6.9 | 20.2; 20.4 |
| `polls` | 10.2; 10.8 | **21.5; 28.4** |

`polls` was worse, and its append p99 went from 12.1 to 14.8. That was not traced. Its polls take 165 KB each, so to send them all to one node is the first suspect.

## Not built

- **An `End` that advances the clock.** The end is not known until every lane has answered, and an advance costs a record. Not to wait at all is cheaper: 97 advances a second are left of 4,100.
- **One request for the `End` and all the reads.** A read needs the epoch lane's answer to know how far to go, so it would still take two round trips. Requests that are made together already share a packet.
- **To read admissions only once a remote entry has come.** It would save one request of five, and cost a third round trip to each poll that finds such an entry.
