# 540: What each Kafka client does with the codes that Produce can give

2027-01-09. Status: a review. Code: `crates/kafka/src/failure.rs`, `crates/kafka/src/produce.rs`, `crates/kafka/src/renumbering.rs`.

## The problem

A code that Apache Kafka seldom gives can make a client lose or double records. BUG-3051, 3052, 3056 and 3057 were of that kind. Check this table before a broker gives a code in a new situation. [Entry 541](541-what-kafka-clients-do-with-other-codes.md) has the other requests.

## The codes

| Class | Codes | When Sennit gives them |
|---|---|---|
| Passing | `NOT_ENOUGH_REPLICAS`, `LEADER_NOT_AVAILABLE`, `KAFKA_STORAGE_ERROR`, `UNKNOWN_TOPIC_OR_PARTITION` | An outage, a late request, a gap that may yet be filled, a full disk, or no such topic. Nothing was stored. |
| Unknown | `REQUEST_TIMED_OUT` | Some or all of the batch may be stored. |
| Final | `MESSAGE_TOO_LARGE`, `INVALID_RECORD`, `INVALID_TOPIC_EXCEPTION`, `TOPIC_AUTHORIZATION_FAILED`, `UNSUPPORTED_COMPRESSION_TYPE`, `UNSUPPORTED_FOR_MESSAGE_FORMAT`, `UNKNOWN_SERVER_ERROR` | A mistake. Nothing was stored. Kafka has no equal of `INVALID_RECORD` for a misplaced key. |
| Damaged | `CORRUPT_MESSAGE` | A bad checksum or encoding |
| Sequence | `OUT_OF_ORDER_SEQUENCE_NUMBER` | A gap, as in Kafka. Also reused numbers and a renumbered batch, which Kafka takes. |
| Fenced | `PRODUCER_FENCED` | A producer from before a restore, or one that renumbers a stored batch twice. Kafka gives it only to transactions. |

`INVALID_PRODUCER_EPOCH` goes only to a batch whose producer has since taken a later epoch, as in Kafka.

## What idempotent producers do

| Client | Passing or unknown | Final | Damaged | Sequence | Fenced |
|---|---|---|---|---|---|
| Java 4.4 | Retries | Fails the batch, and renumbers those behind it | Retries | Takes a new epoch, and renumbers | Fails the batch |
| librdkafka 2.17 | Retries | Fails the batch, and renumbers on every partition | Not checked | Stops | As a final code |
| franz-go 1.22 | Retries | Fails the partition's batches | As a final code | Takes a new epoch, and renumbers | As a final code |
| sarama 1.62 | Retries, up to its limit | Fails the batch, and takes a new epoch | Retries | As a final code | As a final code |
| kafkajs 2.2 | Retries, and takes its numbers back meanwhile | Fails the send, and reuses its numbers | Retries | As a final code | It has no name for the code |
| kafka-python 3.0 | Retries | Stops, and gives the error to every record in flight | As a final code | Asks for a new id, and fails the batches in flight | Stops |
| aiokafka 0.15 | Retries for ever | Fails the batch, and leaves a gap | As a final code | As a final code | As a final code |

The last five rows are from those versions' sources. The first two are from the sources of other versions, and from what these did in `testing/reproductions`.

A client that renumbers is safe only because [the lane knows its records](bug-3057-a-renumbered-batch-was-stored-twice.md). kafka-python can report a final error for a record that the broker stored and acknowledged, if another partition's batch was refused. No answer of the broker's could prevent that.

## A run of every client

`testing/reproductions/kafka_clients/every_client_under_faults.py` ran all seven producers and five groups for 110 s, on four nodes of a debug build that shared three cores. Each 700th record was too large, and the topic was raised after every fifth fault.

| Arguments | Kills, pauses, stops, wipes and cuts | Acknowledged | Lost, moved, or idempotent and doubled | Refused by the broker, and stored |
|---|--:|--:|--:|--:|
| `oversized` | 18 | 57,997 | 0 | 0 |
| `defaults oversized` | 12 | 57,189 | 0 | 0 |

In each run kafka-python stopped at its first oversized record, and blamed one stored record too. The script first counted that as a fault, and now allows it on other partitions. Idempotent aiokafka got nothing more into the partition that had its gap.
The producers choose their partitions, so these runs do not test keys in a raise. `testing/kafka/test_every_client.py` is the short form, with keys, for five clients.
