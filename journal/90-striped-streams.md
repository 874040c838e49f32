# A busy stream is striped over eight connections, below the protocol

2027-01-01. Status: in use. Code: `crates/link/src/stripe`, `crates/client/src/transport`, `crates/node/src/shared/invitations.rs`.
Repeat with `sennit bench testing/workloads/targets/one-shard.toml`, `sennit bench testing/workloads/model.toml`,
`cargo test -p sennit-sim --test limits --test deployment -- --include-ignored` and `cargo test -p sennit-node --test node -- --include-ignored widening`.

## The problem

On separate machines, one shard's ceiling equalled what one TCP connection carried from its head to its slower follower: 39 to
175 MB/s, on machines that could send 1,000. On [the model](82-version-0.2-on-the-model.md) it was 18,000 to 20,000 appends a second.
Only bulk between regions could use several connections, and it gave up its order to do so.

## Options

Only the last was built.

- **Send whole messages on any connection, and reorder by record index.** Replication, copies, pages and a client's batches would each
  need their own reordering, and their own way to tell late from lost. One large message would still go at one connection's speed.
- **Always open eight.** A quiet pair would pay for eight sockets, and a node with 5,000 clients for 40,000.
- **Multipath TCP in the kernel.** It needs a setting on both machines to open more than one subflow between two addresses.
- **Stripe the bytes, and widen on demand.** The protocol sees one ordered stream, as before, and clients share the code with nodes.
  A stream with one connection sends plain frames and copies nothing.

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#links) describes it. The *receiver* detects congestion, because a sender sees a queue only
once every buffer on the path is full, and cannot tell a slow path from a slow reader.

## On a long link

One stream, flat out, over the kernel's TCP with 150 ms of round trip, an MTU of 1,500 and default sysctls. A small program on a
TUN device delayed the packets, and lost none. Each figure is from one run of 12 s on a busy machine, in MB/s once it was steady.

| Connections | `TCP_NOTSENT_LOWAT` | BBR | CUBIC |
|---|---|---|---|
| 1 | none | 19 | 25 |
| 1 | 128 KiB | 18 | 25 |
| Widening | none | 101 to 122 | 131 to 149 |
| **Widening** | **128 KiB** | 122 to 138 | 128 to 168 |

So short kernel queues cost no throughput. The stream widened after 0.5 s with BBR and 1.2 s with CUBIC, and passed 100 MB/s in its
third and fourth second.

## On the model

Each row is one run on a 32-core VM. The waits are p99, in ms.

**One shard is acknowledged at 100,000 a second.** The load begins at once, so every run is behind for three or four seconds while its
streams widen. The later runs are slower after that too, and each changed heads three times in its first second. The cause is not known.

| `one-shard` | Acknowledged, a second | Append | Remote delivery | The same for each second from the fifth | Changes of head |
|---|---|---|---|---|---|
| 8 s at 07ae37f, with 4 KiB chunks | 99,963 | 224 | 795 | 114 to 117 | 0 |
| 10 s at 1b16351 | 99,856 | 184 | 1,090 | 164 to 295 | 3 |
| The same with TLS | 99,788 | 643 | 1,516 | 283 to 1,597 | 3 |

**The whole model keeps up, with no failover, and misses its latency targets.** Its 24 servers, its proxies and its load want more than
the VM has: their threads waited for a core longer than they ran. Five minutes have not been run.

| `model` | Append (target 15) | Remote delivery (target 150) | Cores in all |
|---|---|---|---|
| 40 s at 1b16351 | 136 | 746 | 27 |
| In the simulator, with a core for each node | 6.3 | 124 | |
| Half the nodes and half the load, 8 s at 1b16351 | 11.7 | 231 | 21 |
| The same again | 15.4 | 322 | 21 |
| Half, with no limits, and so no proxies inside a region; 5 s, earlier | 8.6 | 132 | 13 |

After their first second, the two half runs' remote delivery was 136 to 175. Starved of CPU, and so with very large batches, the servers
carried nearly the whole load on 4.6 cores. The rest of their cost is wake-ups and small writes.

## The smallest chunk

A machine that is short of CPU looks congested, so its streams widen, and small chunks then cost it more system calls. These are single
runs of 5 s on a 32-core VM whose host was busy, so only the order means much.

| Smallest chunk, KiB | Half: append p99, ms | Half: remote delivery p99, ms | Whole: append p99, ms |
|---|---|---|---|
| 4 | 21.5 | 201 | |
| 8 | 19.5 | 197 | 102 |
| **16** | 14.7 | 169 | 35 |

Larger packets in the proxies, another congestion control, and letting the proxies sleep between polls made no clear difference.

## Bounds

A connection buffers 64 KiB for reordering and 128 KiB for sending, at most. A client's added connections need its token as well as the
ticket, count towards [that token's share](74-fair-shares-not-quotas.md), and are granted only while half of `max_clients` is idle.

## What went wrong

- **The first version never striped a byte, and its tests passed.** The caller counted offsets from its hello, and the callee from
  after the greetings. So each stream broke as it widened, and retries hid that. The tests now require that no busy connection closes
  before they cut one (planted bug 80).
- It let a reader that took nothing hold 1.25 MiB for each connection, outside every account.
- It let added connections take all of `max_clients`, so 1,000 busy clients could have shut out their own token's next one (81).
- Chaos on connections of 0.5 MB/s found an older bug. Once readers had fallen behind, they got almost nothing, even after the load had
  ended: fixed windows queued pages for longer than a read's timeout. In the simulator, 69 MB were sent to deliver 6 MB. Windows now
  follow the link's rate (82). That may cost short replays: in one run each, 3.8 million entries a second became 2.4 million.

## Limits

- Nothing is sent twice. A connection that is slow is passed over, but what it already holds delays the whole stream. One that is dead
  ends the stream: after 1 s between nodes, and after 2.5 to 7 s for a client.
- Acknowledgements between nodes share a stream with local records. They never wait behind copies, backlogs or repair.
- The controller does not yet use the pairs' rates to place lanes.
