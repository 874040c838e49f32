# The engine moves between threads, and its sockets stay

2027-01-01. Status: in use. It extends [92](92-the-engine-sends-until-it-is-busy.md). Code: `crates/node/src/engine/`, `crates/node/src/shared/io_threads.rs`.
Repeat with `sennit bench` on `cost-3m.toml` and `connections.toml`, in `testing/workloads/targets`.

## The problem

At 3 million appends a second the six engine threads used 5.0 cores, so the busier ones were full. Over a third of that was clients' sockets, and a
commit waited behind them at each hop. But clients on another thread cost every append two more wake-ups, at any load. A connection is hard to move while it has
requests under way. The engine is one task with no socket, so it moves instead:

| The server is | The engine runs on |
|---|---|
| Idle | The control thread, which reads nearly all of its messages |
| Working | The data thread, with the clients and the records |
| Above 80% of a core | A thread of its own, until it uses under 30% |

## Options at 3 million a second

Each row is one 4 s run of six nodes on a 32-core VM (AMD EPYC), with logs on tmpfs. All but the first have [aligned group commits](162-clients-aim-for-the-group-commit.md).

| Option | Cores | Append p99 (ms) | Atomic p99 (ms) | Delivery p99 (ms) |
|---|--:|--:|--:|--:|
| Target | | 10 | 15 | 20 |
| Before | 8.1 | 11.3 | 27.8 | 29.2 |
| The engine stays with its clients | 9.1 | 13.1 | 26.4 | 26.4 |
| That, with intervals of 1 ms in place of 2 | 10.4 | 16.2 | 27.5 | 27.8 |
| Clients always on another thread | 9.9 | 9.2 | 22.3 | 23.2 |
| **The engine moves, and it and the sender wait for no round** | 11.3 | 8.2 | 17.5 | 17.8 |
| That, with intervals of 1 ms | 13.9 | 9.7 | 21.8 | 23.4 |

Three runs in which the engine moved but kept its rounds had an append p99 of 27 to 84 ms. They say little, since in that batch of six runs the VM waited 108 s for its
host's CPUs, against under 2 s in the batch before.

The atomic target is missed. An atomic append is three commits in a row ([94](94-agreement-is-batched-by-record.md)), and its median is 11 ms.

**A wrong guess** was that batching caused the latency. Shorter intervals made it worse, because they gave a full thread more to do.

## 5,000 connections

This row is still missed, and the engine's move does not help it.

| | Append p99 (ms) | Server cores | Generator cores |
|---|---|--:|--:|
| Before | 15.4 | 13.4 | 12.0 |
| With aligned group commits | 20.6 | 14.8 | 11.9 |
| That, with rounds of 1 ms | 17.3 | 12.9 | 12.0 |
| At half the rate | 8.0 | 9.9 | 8.4 |

The generator's twelve threads are 95% busy, so they are part of the queue. With eighteen, the VM waited for its host's CPUs, and the p99 was 35 to 49 ms. The
kernel's TCP is over half of the CPU on both sides. Each client connects to all six nodes, so there are 30,000 sockets, where the bare echo server of
[92](92-the-engine-sends-until-it-is-busy.md) has 5,000. Separating the server's share takes a generator on another machine, which was not tried.
