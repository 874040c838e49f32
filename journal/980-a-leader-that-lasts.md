# 980: A leader that lasts

2027-01-10. Status: built. Code: `crates/protocol/src/control/placement/brokers.rs`, `Leaders` in `crates/kafka/src/metadata.rs`.

## The problem

A producer without idempotence that hears of a new leader sends its next batch there, while the last is still with the old one ([BUG-3902](bug-3902-a-new-leader-reorders-records-without-idempotence.md)).
Once that has happened, the old leader can take the late batch, have it sent again, or fail it. The first two reorder it, and the third loses it. **So only a leader that does not change is right.** Any broker serves any partition, so none has to.

| Client | At a change of leader, with no error | Known from |
|---|---|---|
| librdkafka | Sends to the new one at once, unless it is idempotent | Its source, and the bug's script |
| kafkajs | Each send goes where the metadata says | BUG-3056 |
| sarama 1.62 | Stays. `updateLeader` runs only after a failure. | Its source |
| franz-go 1.22 | Waits for the old leader's answers (`inflightOnSink`) | Its source |
| Java 4.4 | Sends to the new one at once, but is idempotent by default | The bug's second script |

## Options

| Option | Verdict |
|---|---|
| Refuse at the old leader, as Kafka does | Built earlier. It reordered 501 records, where there had been 63. |
| Keep what one connection was told | librdkafka asks any broker, so connections of different ages would move it to and fro. |
| Drain: name no leader for a while, and then the new one | A client that asks every five minutes never sees the gap. |
| Hold a connection's first batch | A batch in the client's queue or on the network is invisible, so only a timer could end the hold. |
| Leader epochs that fall, so that a client ignores later moves | The broker cannot tell which clients are at a dead node, and so when to raise them. |
| Hash over the nodes that are up | Needs no state, but moves leaders when a node is added or returns. The bug's script adds nodes. |
| Follow the heads, unless a node reports such a producer | Costs idempotent users nothing, but a producer that was told a leader and has yet to send is not reported. |
| **A table in the controller's map, which changes only when a node stops** | Chosen |

A lane's first *broker* is its head, or its parent's broker if the lane is added. When that node closes its connections, each of its lanes goes to the node with the fewest.
A node that is only silent keeps them for 4 s. A broker drops what a pause of 3 s has held up (BUG-3053), so a shorter pause changes no leader, and a longer one appends nothing late.

A broker that cannot reach a lane's broker names no leader, and not another, since its own view may be wrong. Once it has lost two nodes there may be no controller, and it names the head.

## What it costs

- librdkafka's and kafkajs's consumers and idempotent producers get the same leaders, since a request for metadata does not show what its client will do.
- Their records take another hop wherever a head has moved since. That was not timed.
- **An added node gets none of those clients until an older one restarts,** and the last node of a rolling restart has none. A node that is slow, full or drained keeps its own.
- They wait 4 s for a node that hangs or loses power, where they could move after about one. With default settings they did not ask that soon.
- The map and the routes gain a node's id for each lane. Until format 9 is finalized there is no table, and leaders follow heads.
