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

## Every scene, beside Kafka

Records a second for each core that the servers used, with the producers' p99 in milliseconds. Records have 200 bytes, on three nodes with `acks=all`. Unless a row says otherwise, four Java producers with default settings write 12 partitions.

| Load a second | Sennit | Kafka 4.4 | Kafka 4.4, with fsync |
|---|--:|--:|--:|
| 50,000 | 39,000 to 42,000 (13 to 15) | 26,000 to 31,000 (12 to 13) | 15,000 to 16,000 (64 to 67) |
| 400,000 | 230,000 to 241,000 (19) | 77,000 to 81,000 (21 to 106) | It fell behind. |
| 1,000,000, in batches of 256 KiB | 301,000 to 483,000 (19 to 116) | 255,000 to 399,000 (14 to 77) | 356,000 to 359,000 (934 to 953) |
| 400,000, with keys and LZ4 | 215,000 to 220,000 (20 to 21) | 76,000 (44) | |
| 200,000, with keys, 400 partitions and a consumer | 51,000 to 53,000 (26 to 27) | 34,000 (484) | |
| 100,000, with keys and eight groups | 29,000 to 48,000 (23 to 24) | 13,000 (68) | |
| 50,000, from one producer to one partition | 17,000 to 18,000 (9 to 12) | 44,000 to 55,000 (19 to 47) | It fell behind. |
| 15,000, from 300 producers that wait for each record | 3,700 to 3,900 (14 to 15) | 2,100 (7) | It fell behind. |
| One consumer's replay, at 1.6 to 1.9 million | 349,000 to 681,000 | 3,500,000 to 4,000,000 | |

| The most records a second | Sennit | Kafka 4.4 | Kafka 4.4, with fsync |
|---|--:|--:|--:|
| From one producer to one partition | 130,000 to 143,000 | 64,000 | 24,000 |
| From one producer that waits for each | 520 to 710 | 590 | 310 |

`testing/compare/brokers.py FOLDER --warm-up 4 --seconds 4` measured these with Kafka's Java clients, on one 32-core AMD EPYC machine with ext4. A range spans the runs of several recent builds, some on a busy host. Any other figure is one run.

Such short runs may understate Kafka, whose code is compiled as it runs. They also leave out most of what Sennit spends on compressing its log, which begins after 20 s and takes up to a core on each node. In the row for one partition, compressing earlier scenes' records took over half of the CPU.
