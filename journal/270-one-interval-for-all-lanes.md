# One interval for all lanes

2027-01-08. Status: adopted, and short of its targets. Code: `flow/interval.rs`, `flow/shared_sync.rs`, `context/outbox.rs` and `server/agenda.rs` in `protocol`.

## The problem

30,000 appends a second took 17 cores, and a million took 18. The first 16 requests of an interval each made a record at once, and a light load has 13. Under a heavy one the interval was halved.
Copies, pages and reports went whenever anything arrived.

## What was built

| Step | What it does |
|---|---|
| A. The interval | It has one length. A node batches from its second request, and does background work in one turn, half way through. An input that would only be held wakes nobody. |
| B. Less for each lane | A busy node's round visits only lanes with a message, a request or an fsync. Tips and seen commits are found by index. A record that an admission ends waits for the start. Retention's tick computes what is shipped 3 times for each lane, and not 8. |
| C. One message to a peer | A round's records, acks, commits, reports and steps travel as one `Lanes`. |
| D. One fsync | Around the start, the write waits for the peers that were on time in the last interval, for at most a sixth of one after it. |

On a quiet 32-core machine, with logs on tmpfs. Each figure is the servers' cores, as a range over runs of 4 to 6 s. The last two columns ran in turn on one machine, three times each,
and both have the new driver and subscriptions. The last also has [fewer epochs](271-fewer-epochs-at-a-trickle.md).

| Scene | 0.4.0 | A alone | Before B (791c4301) | With B to D (0a302d24) | Its append p99, ms | Target |
|---|--:|--:|--:|--:|--:|--:|
| `main` | 18 | 10.8-12.2 | 10.1-10.8 | 9.3-10.1 | 13.4-14.1 | 6.7 |
| `many-lanes` | 19 | | 14.2-14.9 | 13.7-13.8 | 41-47, from 79-106 | 9.1 |
| `light` | 17 | 4.0 | 3.7-4.4 | 3.3-3.6 | 7.7-10.5 | 3 |
| `trickle` | 2.3 | 2.1 | 1.8-2.3 | 1.3-1.4 | 1.3-1.6 | 0.8 |
| `many-nodes` | 26 | 6.7 | 6.2-7.1 | 5.5-6.1 | 8.8-9.6 | 5 |

The protocol's thread, which also serves some sockets, was 58% busy in `main` and 94% in `many-lanes`.

B, C and D were timed only together. The simulator's `costs` tests tell them apart a little. These are for a hundred appends, at 30,000 a second in three regions:

| After | Rounds | Messages | Sends | Disk jobs |
|---|--:|--:|--:|--:|
| A | 127 | 385 | 69 | 28 |
| B | 120 | 363 | 63 | 27 |
| C and D, and from here the simulated clocks agree | 92 | 146 | 61 | 14 |

## Wrong guesses, and options not taken

- **That polling was most of a round.** The profile is flat, and nearly all of it is work for each record: decoding, indexing, applying and shipping it, on nine nodes. Only fewer records would change that much.
  One record for all the lanes that share a replica set would do so, and needs a new stored format.
- **A progress table as a structure of its own.** Each role already keeps only its newest numbers. Sending those once an interval, in the one message, has the same effect. Scripts can then still select each kind.
- **No relay among followers.** `main` took 9.3 to 9.7 cores without it, which is inside the noise. It stays.
- **Telling a lone client by there being nothing in flight.** An epoch's records are in flight too. A node now remembers its last four clients, and whether each has had its receipt.
  More synchronous clients than that get one append in each interval, which is the price of A.
- **Leaving appends in the driver's queue with no time of arrival.** Receipts then misstated how early a batch was, and clients lost the phase.
- **Flushing the outbox only at a round's end.** A replica's word in an old generation could then leave after its word to another peer in the new one, and the simulator's check of R3 failed in 7 seeds of 100. Sealing flushes it.
