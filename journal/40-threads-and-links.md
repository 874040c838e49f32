# Each network thread has its own runtime, and links detect their own failure

2027-01-01. Status: in use, as changed by [92](92-the-engine-sends-until-it-is-busy.md) for threads and [90](90-striped-streams.md) for links. Code: `crates/node/src/peer/mod.rs`.
Repeat with `sennit bench testing/workloads/split.toml`.

## Threads

The protocol is one thread, so all that matters around it is how cheaply work reaches it and leaves. In a virtual
machine a wake-up is the dear part. At 10,000 appends a second, a profile of one node (`perf record`) had
switching and waking at the top, with over 45% of the samples, and no function of ours above 1.2%.

Waking a Tokio task from outside its runtime can be a system call. With a task for each connection, one round that
answers 300 clients could make 300 of them on the one thread that cannot be spared. So:

- Each network thread has a runtime of its own, and a connection stays on one. The engine sends a thread all of a
  round's messages at once, which is one wake-up, and the thread shares them out with no locks.
- A thread wakes the engine only after every connection that was ready has had its turn.
- Heartbeats, catching up and handshakes each have their own threads, so none can delay another, or an append.

The price is that nothing moves a busy connection off a busy thread. We chose this by argument, and
[measured it later](12-four-trade-offs.md). The engine has [since moved](11-rounds.md) onto the first network thread.

Each message is given an allocation of exactly its size. Slicing a large receive buffer would save a copy, but a
record stays in the cache, and one small record would keep the whole buffer alive without the cache knowing.

## Links

After a long cut TCP may wait two minutes to retransmit, and it never says that a link is dead. So the callee sends a
pulse every 300 ms with a count of the bytes that it has read. No pulses means a cut on the way back, and a count that
stops means one on the way there. While a link is down a new attempt starts every 125 ms, without waiting for the last.

The same count is each connection's true backlog, which the kernel's buffers hide, so bulk goes to the least loaded of
up to eight connections.

How long one entry took to be read in far after a heal, on `sennit dev` (150 ms), one run each on a crowded machine:

| Length of the cut | Link dropped after 1.5 s of silence | After 1 s |
|---|---|---|
| 0.9 s | not run | 1.14 s |
| 1.2 s | 1.03 s | 0.64 s |
| 2 s | 0.62 s | 0.66 s |
| 7.1 s | 0.55 s | 0.59 s |
| 40 s | 0.67 s | not run |

We had expected long cuts to be the hard case. The short ones were, because the heal comes before the cut has been
noticed. So the limit is 1 s. A cut of about that very length was still the worst, until
[dialling began at the first stall](66-full-links.md#late-heals-with-tls).
