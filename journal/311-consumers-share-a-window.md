# Kafka's consumers share a window of encoded batches

2027-01-08. Status: in use. Code: `crates/kafka/src/read_ahead.rs`, `crates/kafka/src/cursor.rs`.

**The problem.** Each consumer had its own reader for each partition, and encoded every record for itself. Each wake-up of a fetch polled all of its readers. And cursors were limited only by count, so 4,096 that were behind could hold 6 GB.

Now a task fills a window with batches of 16 KiB, and a fetch only copies them. A cursor opens its own reader, so that its grants, its offset and its partition's end are checked afresh. It moves to an older window of its token
once one has a batch that begins at its offset. A consumer that falls 2 MiB behind the quickest loses its place, and opens a reader again.

| Bounding the bytes | Why not, or why |
|---|---|
| Evict the least recently used cursor | Every fetch names every partition. So a wide backlog would be read again and again, and hardly sent. Not built. |
| Charge each cursor its worst case | It is the old limit by count, and a tail holds nearly nothing. |
| **A cursor that is behind reserves 3 MiB before it reads, and gives that up after a second if others wait** | Tails stay cheap, so their limit rose to 16,384. Stalled consumers keep nobody out. |

With eight groups tailing 12 partitions at about 80,000 records a second, on a saturated machine, the brokers' threads took 5.8 CPU seconds where they had taken 9.1, and the engines 5.7 where they had taken 7.5.
That includes encoding produced records in place, which that machine was too noisy to measure alone. [312](312-one-barrier-for-each-interval.md) has the figures from a quiet one.

A replay is still decoded and encoded record by record, where Kafka uses `sendfile`.
