# 840: Thin clients for Java and Go

2027-01-10.

**The problem.** A ledger in Go had to implement murmur2, name shards by number, and write its own retries. Kafka's clients have no atomic or guarded append.

## The options

| | Why, or why not |
|---|---|
| Bind the Rust SDK, through JNI and cgo | Native libraries for each platform, and cgo's cost on every call. Not built. |
| Port the SDK | Placing, merging and raises would be written three times. Not built. |
| HTTP, with the node as the SDK | Chosen. A client only batches, retries and resumes. |

## What a thin client cannot do, and what the node gained for it

- **It cannot merge contexts.** So a session holds a set, sends all of it, and replaces what it sent with the answer's. The set has one context for each request or stream that is open, and the node joins them past 64.
- **It cannot date a key.** It fetches a base every 30 s, and counts up from it.
- **It cannot tell a refusal from a lost repeat,** since a keyed request is never called refused. The node now says what this attempt did, and the client reports a refusal only if every attempt says so.
  Go's `net/http` repeats a request that has an `Idempotency-Key` by itself, if a reused connection breaks. That hid the first attempt, and an entry that had landed was reported as refused. Clearing `GetBody` stops it, and a test shows both ways.
- **It cannot order requests that are in flight together.** So each session has one for each topic, and the next batch gathers meanwhile. There is no timer, so a lone append goes at once.

One mistaken entry fails its whole request. The client sends those before it again, and the rest in two halves, so many mistakes cost n log n.

Java's own body stream has no timeout for a read, so a frozen node would hold a reader for ever. `Body` is a subscriber with one.

## Speed

`clients/tests/speed.py`, one run on the 32-core machine, beside a disk test that took 8 cores. One region of three nodes in memory, 2 million entries of 200 random bytes, 64 shards.

| | Appends a second | Reads a second | A lone append, p50 |
|---|--:|--:|--:|
| Go | 496,000 | 1,078,000 | 1.17 ms |
| Java | 378,000 | 1,027,000 | 2.20 ms |
| Rust, at 200 a second | | | 1.0 ms |
| The target | 200,000 | 500,000 | 1 ms over Rust |

Java's lone append missed by 0.2 ms. Its first 2,500 are slow while the JIT warms up, and `HttpClient` hands each request among its pool's threads.
Running those tasks in place took the median of the first 2,500 from 4.1 and 4.3 ms to 2.4 and 2.0, and of later ones from 2.2 and 1.9 to 1.7 and 1.9. Those runs were on busy cores, with a debug server.

On the quiet machine, three runs each in turn, before that change and after it. The later commit also has other changes to the server, for which Go is the control.

| | Appends a second | Reads a second | A lone append, p50 |
|---|--:|--:|--:|
| Go, before | 536,000 to 554,000 | 1.11 to 1.22 million | 0.83 to 0.89 ms |
| Go, after | 570,000 to 599,000 | 1.10 to 1.18 million | 0.82 to 0.84 ms |
| Java, before | 404,000 to 429,000 | 1.31 to 1.44 million | 1.18 to 1.33 ms |
| Java, after | 441,000 to 469,000 | 1.48 to 1.73 million | 1.16 ms |

So the miss was the neighbour's doing, and with idle cores the change gains under 0.2 ms.

## Size

Go has about 1,300 lines and Java 1,700, with their comments. The aim was 1,000 each.

## Tests

One suite drives both through a line protocol. These faults were planted by hand, and each failed it: `GetBody` left set, a reader that forgets its bookmark, a new key for each attempt, doubt that is forgotten after a refusal, and a context that is dropped.

Two first guesses in the tests were wrong. A key of 2,000 bytes is not a mistake in the binary form, which has Kafka's limits. And a bookmark that does not parse is `bad_request`, not `bad_bookmark`.
