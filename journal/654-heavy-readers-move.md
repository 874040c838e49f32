# 654: Heavy readers move to another thread

2027-01-10. Status: in use, but [722](722-clients-move-by-load.md) has changed how a client moves. Code: [`node/src/net/heavy_reader.rs`](../crates/node/src/net/heavy_reader.rs) and [`client.rs`](../crates/node/src/net/client.rs).

## The problem

A node's first clients share the thread that carries replication, which saves wake-ups. At 3 million appends a second, a tail among them is sent about 1 MB in each interval, and every commit waits for that copy.
A prototype that put the benchmark's tails on another thread gained about 1 ms of p99.

## The options

| Option | Verdict |
|---|---|
| A second connection for every client's reads | It doubles the sockets, handshakes and pings of thousands of small clients. |
| A second connection, opened once a client reads much | Routes and overrules must arrive before the pages that depend on them, so it needs a barrier between the two. It also needs a ticket, and its own silence, detours and revocation. Not built. |
| Reconnect with a flag in the hello | It interrupts appends that are under way. |
| **The node moves the one connection** | No message and no client changes, nothing is reordered, and a small client pays one addition in each round. |

## The design

A round with 128 KiB of pages fills a leaky bucket by that much, and any other round drains 4 KiB. At 32 MiB the connection's task stops between two requests, and hands over its sockets, outbox and permits.
It first gives the engine the requests that it has read, so that later ones cannot pass them. The engine still sends responses to the first thread, which passes them on in order. The new thread checks the token again.

## What it gains

With [653](653-pages-as-slices.md), at 1.5 million a second, the busiest data thread fell from 66-70% to 58-62%. Append p99 was 12.0, 12.5 and 12.9 ms against 12.4, 12.5 and 13.4, and the servers took 1% more CPU. Both are within the noise.
A run of 30 s with random faults and entries of up to 900 KB, in which at least six readers moved, had no violation in its history.

## What it costs

- A client never moves back. One that replays much and then only appends has the wake-ups that any client beyond a node's first 32 has.
- Its receipts still share a connection with its pages, and overtake them as before.
- All move to one thread, and a node with `threads = 1` has none for them.
- That thread cannot run at idle priority, since it carries appends too.
