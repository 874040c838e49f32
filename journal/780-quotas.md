# 780: Quotas

2027-01-10. Status: in use. Code: `gateway/src/meter.rs`, `node/src/net/client/throttle.rs`, `client/src/machine/throttling.rs`, and `quota.rs` in `http` and `kafka`.

**The problem.** One token could take all of a node's bandwidth, and the only remedy was to revoke it. A client over its rate must be slowed and not failed. But the SDK buffers 32 MiB, repeats a request after 400 ms and fails it after 30 s,
and a node takes 1.5 s of silence for a client's death. So a slow socket is not enough.

## The scope is a node

| Option | Verdict |
|---|---|
| A region | Nodes would have to trade their use several times a second, and a token's share of a dead node would be lost or doubled for a while. Not built. |
| The lane's head | It needs no code in the gateways, but they give up after 10 s, and could not tell Kafka's clients for how long to pause. |
| **The node whose port the client uses** | As in Kafka. One bucket serves all three ports. A gateway's own client shows its node's certificate, so that its bytes are not counted twice. |

## The native port

| Option | Verdict |
|---|---|
| Stop reading the socket | Pings wait behind the appends, so both ends suspect a fault. |
| Take the append, and tell the client to pause | Each connection's first window is free: 128 KiB for each lane. A hundred clients would overdraw 100 KB a second by minutes. |
| Turn it away, with a time to come back | Each byte crosses twice. |
| **Hold it at the node, and say so** | Exact, and all else overtakes it. It costs memory, which the clients' windows and one pool bound. |

Pages are held in the same way. To hold the *reads* instead would release every cursor's whole window at once.

The notice names the oldest held append of each sequence, and each cursor. A notice that only said "throttled" would put off the resend of an append that was really lost, for as long as any other was held.

**Promise 7.** A dead client's held appends would go on landing, and each would look like a sign of life. So a client answers each notice with a ping. After 400 ms with none the node releases nothing, and after 1.2 s it drops them.

**Renewals.** The engine forgets a read after 2 s. A renewal that follows a long-held page would begin it again, and its other held pages would be sent twice. So the node drops a read while its cursor has pages held.

## Measured

One node in a debug build, with a quota of 400,000 bytes a second and a client's timeout of 3 s (`crates/node/tests/node/quotas.rs`).

| Flood | The quota allows it in | It took | Bytes charged, for each byte of data |
|---|--:|--:|--:|
| 5 clients submit 2.2 MB at once, a tenth of it atomic | 5.00 s | 5.01 | 1.003 |
| 10 readers of one client | 10.50 | 10.59 | 1.007 |
| A follower | 10.50 | 10.61 | 1.018 |
| HTTP, 10 appenders | 5.00 | 5.02 | 1.002 |
| HTTP, one page | 6.98 | 6.95 | 1.000 |

`access/a_flood_is_held_to_its_quota.py` floods one node at a quota of 2 MB a second, while another token appends one entry at a time. This is one run, in a debug build on a busy host.

| Port | Appends: share of the quota | The other's p99 in ms, beside it; alone | Reads | The other's p99 |
|---|--:|--:|--:|--:|
| Native | 99% | 4.3; 6.0 | 98% | 4.7; 5.4 |
| HTTP | 100% | 7.3; 6.4 | 99% | 9.0; 7.3 |
| Kafka | 99% | 5.1; 6.0 | 101% | 8.8; 8.3 |

On three nodes, `a_throttled_flood_outlives_faults.py` held appends for 30 s with a timeout of 6, through a kill, a raise and a split of lanes. Each was stored once, in order.

**The cost to the main job,** on a quiet machine, in one pair of runs: `main` took 7.22 server cores before and 7.51 after, where three more runs of the earlier code took 7.23 to 7.53. `crowd` took 3.88 and 3.72. Neither scene has tokens.

## What is left

- The simulator has no quotas, since they are in the node's sockets and not in `protocol`.
- A group's heartbeats wait behind their own token's flood.
- A throttled Kafka connection reads only eight requests ahead. If its client hangs up behind more, the broker learns that from its next two answers, so about two more requests are carried out.
