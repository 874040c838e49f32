# 813: HTTP's connections move between threads

2027-01-10. Status: in use. Code: `crates/http/src/threads.rs`, `crates/gateway/src/balance.rs`.

## The problem

HTTP had one thread, which took about 450,000 appends a second ([322](322-a-batch-has-a-key-for-each-lane.md)), whatever the node's size.

## Options

These were reasoned about, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| A runtime that steals work | Tokens' turns and the watch for stalls belong to a thread, and all threads would share one client's lock. |
| Place each connection as it is accepted | Connections last for hours, and are all placed before the load comes. |
| Ask callers to connect again | A stream would have to end. |
| **Move the connection's future,** by Kafka's [balancer](402-kafka-connections-move-between-threads.md) | A stream keeps the client of its first thread, and takes that lock from its new one. |

The balancer moves a share of the connections that have work, and the busiest ask first. Counted with thousands of quiet followers, a few busy writers would all move together, and then back.
So a connection counts only once it has had 60 µs of the thread in a period.
