# A Kafka consumer's replay comes in large pages

2027-01-08. Status: in use, and the target is missed. Code: `crates/kafka/src/broker.rs`, `crates/kafka/src/fetched.rs`.

**The problem.** A replay cost seven times Kafka's CPU. The guess was that encoding each record did that, but the broker's thread had only a third of it. `strace` showed pages of 32 to 80 KB.
Each decodes its extent's index, and wakes a disk thread, the protocol's and the broker's. A cursor's window follows what came in the last 125 ms, and a consumer takes each partition in bursts, so the window kept falling to its least.

| Step, on a saturated machine with tmpfs | Disk threads' wake-ups for a million records |
|---|--:|
| Before | 3,700 |
| A reader may hold 2 MiB, and not 512 KiB | 3,600 |
| **And its window is never less** (`min_window_bytes`) | 430 to 610 |

Two smaller steps were not measured alone. An answer is written straight from the window's batches, which saves two copies, and an entry takes one reference count fewer.
The price of the larger reader is that 153 partitions may be behind at once before they take turns, and not 256.

CPU seconds for a million records of 200 bytes, in the replay of `testing/compare/brokers.py` on a quiet 32-core machine:

| Threads | 9f7b245e | da12794e, three runs | Kafka 4.4 |
|---|--:|--:|--:|
| Reading the disk | 0.72 | 0.42 to 0.48 | |
| The protocol's | 0.42 | 0.29 to 0.44 | |
| The broker's | 0.61 | 0.52 to 0.56 | |
| Those together | 1.75 | 1.24 to 1.41 | 0.25 |
| Compaction, which happened to run | 0 | 0.13 to 1.42 | |
| Millions of records a second | 1.9 | 1.6 to 1.7 | 1.9 |

So it costs a quarter less, and still five times what Kafka does. The rate was lower, in replays of two seconds. Compaction ran in all three and not in the one before, so the cause of that is not known.

**Why it is missed.** Kafka stores what it sends, and calls `sendfile`. Here a record is copied six times, checksummed four times, and passes a second socket, since the broker is an ordinary client. Each of the three stages alone costs more than all of Kafka's.
Storing producers' batches whole would save only the last, and native readers would pay for it.
