# A conditional append asks all of its lanes at once, and goes in order only if a tag is busy

2027-01-10. Status: adopted. Code: `crates/protocol/src/lane/atomic/guards.rs`, `fall_back` in `coordinator.rs`, `testing/sim/src/contention.rs`.

## The problem

[93](93-guards-lock-lanes-in-order.md) locked an append's lanes one at a time. Each took a batch interval, and the first reservation held back its shard's readers for all of them.
Most guards meet no rival, so most paid for a deadlock that could not happen.

## The options

| Option | Its cost |
|---|---|
| Ask all at once, and let each wait | Two attempts can deadlock until a timeout of 0.4 to 1 s. It was the prototype. |
| After "busy", keep the reservations below that lane | An attempt would propose twice to one lane under one number, and a late answer could name the reservation that it had aborted (A4). |
| **Ask all at once with no waiting. After "busy", abort, and go in order under a new number** | A contended append takes one more commit than it did. |

An attempt still waits only in a lane above all that it has asked, so the argument of 93 stands. A first attempt respects the waiters' wishes too, so it starves none.
An append with tags in one participant has no first attempt, since it is in order already. So two lanes, the commonest case, never fall back unless the append has a key.

The fallback would often wait for its own first attempt, whose other answers arrive just after the "busy". A coordinator used to commit a record before it aborted a reservation that it did not know.
It needs none for an attempt of its own generation, which no other head can decide, so those are now aborted at once.

## Every receipt has its timing

Only batches' receipts told a client the node's interval, and none did after a wait of 65 ms, the most that the field could hold. We planned to clamp it. That would lose the phase, so the field is now wider.
An agreement's receipt gives the wait until the first group commit, and not the three intervals that follow.

## Figures

Simulated time, with four nodes, 16 lanes, 900 shards, disks of 0.3 ms and 20,000 guarded appends a second from 50 clients. 22% are on two, four or six shards. Cells are p50/p99 in ms.

| | In turn | At once |
|---|--:|--:|
| One shard | 3.3/6.5 | 3.2/6.4 |
| Two | 12.9/16.1 | 12.9/16.0 |
| Four | 20.2/24.3 | 13.3/16.3 |
| Six | 26.3/32.1 | 13.3/16.5 |
| Delivery to a reader of all shards | 25.0/45.5 | 10.1/18.0 |

Those clients send too seldom to gain from the timing. Ten clients with the same load, all on single shards, show its gain alone: 8,700 packets a second in place of 18,600.
Their appends took 3.9/5.9 in place of 3.7/6.7, and delivery 8.6/12.0 in place of 7.3/10.6.

## How it is checked

Three scripts in `tests/conditional.rs`, and a search of the model in which two attempts each win one lane. A timeout hides a deadlock from a seed with faults, so one seed in eight also races for tags
in a healthy world, where every append must end within 350 ms. Patch 715 lets a first proposal wait.

## What the timing costs

On three real nodes, with six clients that made only guarded appends to two lanes, the median rose from about 17 to 19 ms in each of six pairs of runs.
The likely cause is that such a client now aims at an interval's start, while proposals leave at its turn. Aiming those appends at the turn would take a second packet, and was not tried.
