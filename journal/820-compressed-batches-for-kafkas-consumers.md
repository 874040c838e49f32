# 820: Compressed batches for Kafka's consumers

2027-01-10. Status: built. Code: `crates/kafka/src/packing.rs`, `crates/wire/src/codec_mark.rs`.

## The problem

A broker undoes a producer's compression, since each record is an entry. Consumers got those uncompressed: 773 MB of JSON, where Kafka sent 137 MB.

## Which codec

Kafka's protocol has no negotiation. A consumer that lacks a batch's codec fails, and kafkajs and kafka-python come with only gzip.

| Option | Why, or why not |
|---|---|
| Only the topic's `compression.type` | Nearly every topic has the default, `producer`. |
| LZ4 for every client that is known to have it | It spends the broker's time on topics whose owners chose no compression, and two clients' own suites expect the producer's codec. |
| The codec that this broker last saw on the topic | A restart, a change of leader or another region forgets it, just when a replay needs it. |
| **The producer's, kept in each entry** | It is Kafka's rule. The metadata's flags had three spare bits, so it takes no space. |

Only the last was built. Consumers that worked with 0.6.0 must go on working, so a client that is not known to have every codec gets only gzip, unless the topic names another.

**The mark nearly reopened BUG-3057.** A lane knows a renumbered record by its checksum, and librdkafka sends a batch uncompressed if it does not shrink. So two attempts at one record can differ in their marks. The checksum leaves the mark out, and a test covers both orders.

## What it gains and costs

librdkafka wrote 400,000 records of 340 bytes to six partitions of one node, and then read them three times. The build was a debug one on a busy machine, so the times are rough.

| Records, and the producer's codec | From the producer, MB | To a consumer, MB | The node's CPU for each reading, s |
|---|---|---|---|
| JSON, none | 140 | 141 | 0.34 to 0.38 |
| JSON, gzip | 25.6 | 31.6 | 0.97 to 1.03 |
| JSON, Snappy | 43.4 | 43.4 | 0.59 to 0.75 |
| JSON, LZ4 | 42.2 | 42.4 | 0.51 to 0.73 |
| JSON, Zstandard | 25.5 | 23.9 | 0.50 to 0.59 |
| Random, none | 140 | 140 | 0.37 to 0.77 |
| Random, in a topic with `compression.type=zstd` | 140 | 140 | 0.29 to 0.40 |

Each codec runs at its fastest level, on batches of 64 KiB, which is why gzip's are larger than the producer's. After a batch that does not shrink by an eighth, a reader leaves up to 128 times as many bytes untried. So random bytes cost under 1% of their compression.

A batch is compressed as it enters the window that consumers share. Those of one token, on one thread, that keep up with each other pay once. A consumer that replays alone pays by itself, as it does for reading.
