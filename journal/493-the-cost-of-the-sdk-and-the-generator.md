# The cost of the SDK and the generator

2027-01-08. Status: a measurement. Nothing was adopted.

In `main`, on a quiet 32-core machine, the appending threads take 2.4 cores, the tails 1.8 and the emulated links 0.6. The profile is flat. These are its largest parts, in percent of all three:

| Work | Percent |
|---|--:|
| The tails' checks of every entry | 10 |
| The generator's choices, payloads and bookkeeping | 8 |
| The SDK: adding an entry to a batch, with its one copy | 8 |
| The SDK: decoding and merging pages | 8 |
| The SDK: giving each entry's session its stamp and signed position | 5 |
| The SDK: deciding what to send, and making requests | 3 |

The hot instructions are cache misses. A thread has 128 open batches and 1,700 sessions, and takes them in turn.

## Tried, and not built

- **A session's hot fields in one cache line, and a presized list of sessions** (the commit "client: keep a session's hot fields together"). On a busy machine, a variant of the benchmark `alone` took 7.3 to 9.1 s of user time, against 8.3 to 9.1. It was reverted.
- **One request for all lanes.** A client's requests to a node already share one write. Making them is 3% of this profile, and handling them is [7% of the engine's thread](361-where-the-protocols-time-goes.md). Each lane would still need its own serial, outcome and signature.
- **Fair queues by shard.** [Beside a hot shard](461-the-figures-of-0.5.md), other appends have a p99 of 14 ms, as in `main`. On slow disks they have 112 to 116 ms, where the target is 150. A shard that shares an overloaded lane still waits behind it.
