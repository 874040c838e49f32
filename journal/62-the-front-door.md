# A client keeps a congestion window for each lane

2027-01-01. Status: in use. Code: `crates/client/src/machine/append/congestion_window.rs`.
Repeat with `sennit bench testing/workloads/overload.toml` and `sennit bench testing/workloads/connections.toml`.

The client's way in for appends, a node's client sockets, and the load generator. The figures are single runs of 3 to
12 s on a shared 32-core virtual machine, with the logs in memory unless it says otherwise. Its speed drifted by a quarter
between runs, and touching memory for the first time stalled a thread for 50 ms or more. So trust only the large effects.

## One slow lane held up the others

On [real machines](460-the-figures-of-0.2.md#scale) a hot shard made appends to other shards wait for 14 s. We blamed the client's room,
but that was already kept by lane. There were three other causes.

1. **The generator** stopped at the first append that found no room, as does any task that awaits `submit`. Now
   `try_submit` names the full lane, and the generator counts that lane's overdue appends aside.
2. **An atomic append** took room only in the lane that decides it, so those waiting for a dead lane could fill a healthy
   one. It now takes room in every lane that it touches, apart from the batches.
3. **Heads,** once the first two were mended, tried every such append again at each commit. Five healthy nodes' deciding
   threads were at 99%. Those appends now have their own queue, which rests until a lane comes back.

With one node of eight frozen for 5 s and never replaced, at 1 M/s:

| | Acknowledged meanwhile | Their p99, second by second |
|---|---|---|
| Before | none, after the first second | |
| With 1 and 2 | 570,000 a second, which is the lanes that were whole | 21 to 44 ms |
| With 3 | the same | 34 ms, falling to 8.5 |

Offered 5 M/s on one shard, its lane took about 4.3 M/s, and waits there passed 2.7 s. On the other lanes p50 was 8 ms and
p99 105 ms, in a run whose first second stalled the generator too. With 3 M/s on the shards of `hot-spot.toml` they were
10 and 230 ms. A shard that *shares* the hot lane still waits behind the client's room for it, which was 200 ms.

## Twice the load

Flat out with a modest window, four nodes took 3.4 to 3.9 M/s. Offered 9 M/s they took 3.2, and wrote 4.15 times the payload
instead of 3.5. Every client kept 1.5 MiB in flight to each lane, so heads' queues were long, and clients repeated what
was still in them. No fixed window suits both one client and a thousand.

So a head now says `Crowded` when an append has waited 5 ms, and the client cuts that window by a third. It grows back by
a step in each round trip. The step for atomic appends decides how many of them get through, and they are dear:

| Their step | Atomic, of 2% offered | Acknowledged, of 8 to 10 M/s |
|---|---|---|
| 2 KiB | 0.65% | 5.7 M/s |
| 8 KiB | 1.0% | 4.6 M/s |
| 16 KiB, as for batches | 1.3% | 3.9 M/s |

The first flatters the figure by starving them, so we kept the last. Even so they wait longer than other appends: flat out
their p99 went from 0.3 s to 1.1 s, while that of the others fell from 0.35 s to 0.1.

`overload.toml` rises through the peak. In one run it kept up to about 3.7 M/s, and offered 8 M/s it took 4.5, with 769 MiB a
node, and 96% of appends held back by the client. That is **87% of its best three seconds,** against a target of 90%. Those
seconds were themselves overloaded, and so had fewer atomic appends. Shorter runs gave 95 and 96%.

A greedy client took 2.85 M/s beside a stuck reader and a slow one. The others kept all of their 1 M/s, and their p99 went
from 4 ms to 21. At 2 M/s, 50,000 sessions cost the servers 5.29 cores against 5.31 for 5,000: a server never hears of one.

## Five thousand connections

An append cost the servers 23 µs and the generator 17, and more than half of each was the kernel's TCP. Nothing else stood
out but one tree, so there were many small changes.

- A lane finds a writer by hash. The tree was 30% of the deciding thread.
- A node's thread hands over one tray for all of its clients. A client pays for room every 8 KiB, not for each request.
- Responses are written at the end of a round, without waking their connections' tasks.
- A client's connections share their thread's buffers, which stay in the processor's cache.
- The workload had let a lane that was behind batch its entries. Now every entry is a request, on 12 threads instead of 8.

| | p50 | p99 | Generator's lateness | Server cores |
|---|---|---|---|---|
| Before | 13.5 ms | 40 ms | 6.9 ms | 11.7 |
| Before, with 12 threads | 9.8 | 30 | 4.0 | 12.4 |
| Now, three runs | 3.4, 4.5, 4.6 | 9.7, 12, 17 | 0.5 to 1.3 | 9.2 to 11.2 |
| Now, on the disk | 6.2 | 23 | 1.9 | 11.7 |

So the target of 10 ms is **still missed** in most runs. Both ends together need some 21 of this machine's 32 cores.

## Wrong guesses

- **Waking the generator for each answer** (`bc1fe55`) times it exactly, but on loopback the *server* pays for the wake-up:
  13% of its clients' threads. A busy generator now sleeps through its step, and only a quiet one is woken.
- **That the client was much of the latency.** Busy lanes now send on one shared beat, a quiet one at once, and the generator's
  timer counts microseconds. At 1 M/s p50 went from 2.85 ms to 2.75, and at 10,000 a second from 0.54 to 0.49.
- **A shorter linger.** At 2.5 M/s, 300 µs and 1,400 µs both gave a p50 within the spread of 700 µs, which was 2.9 to 3.5 ms.
- **Taking the few clients off the deciding thread** took it from 93% to 70% at 2.5 M/s, for one more core in all. Waking
  the clients' threads for each round's responses gained nothing that we could see. Neither was kept.
