# Kafka's connections move between threads

2027-01-08. Status: in use. Code: `crates/gateway/src/balance.rs`.

**The problem.** A node had one thread for Kafka's clients. By its costs in [400](400-a-kafka-replay-in-large-pages.md) and [401](401-a-producer-at-its-limit-does-not-make-a-node-batch.md), that would be full at two million records a second, or at 12,000 small requests.

| Option | Why not, or why |
|---|---|
| Give each new connection to the next thread | Each thread has its own client, and so its own barriers, packets and windows. Every light load would pay for that. Not built. |
| The same, once the first is busy | Clients connect before they send, and stay for days. |
| A runtime that steals work | Windows would need locks, and the client's lock would be contended. Not built. |
| **A busy thread passes on some of its connections, between two requests** | A broker keeps nothing that a connection needs, so this is as safe as calling another broker. |

A move costs its producer one round trip, and its consumer a search for each offset. One connection still has only one thread.

`test_threads.py` keeps a thread busy with batches that are slow to decompress, and checks offsets and order across the moves. No timed scene filled a thread, so the gain is not measured.

## A planted bug that survived

[310](310-checking-kafka-clients.md) had one that left other regions' entries out of a run's offset. A head leaves those uncounted if they are in a lane that its node lacks. That takes a stagger, which `dev` sets only above 16 lanes, so a first new test missed it too.
One in `test_causality.py` now has such a cluster, and catches it (planted bug 2280).
