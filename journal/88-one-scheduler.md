# One delay-based scheduler replaces five feedback loops

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It succeeds the loops of [61](61-catching-up.md), [66](66-full-links.md) and [67](67-slow-is-not-dead.md). |
| Code | `crates/protocol/src/flow`, and [FLOW_CONTROL.md](../docs/FLOW_CONTROL.md) |
| Repeat | `cargo test -p sennit-sim --test limits -- --include-ignored`, and `sennit bench testing/workloads/targets/split.toml` |

## The problem

Version 0.2 had a loop for each symptom: a ration for repair, a speed for each feed, a strain gauge, a throttle for catching up and an
AIMD allowance at each head. All five watched commit latency, so each reacted to the others. With links 78% full, a 4 s split left append
p99 at 95 to 117 ms and local readers stalled for 3 s. A rebuild ran at 24 MB/s beside a load that used a fraction of the links.

## Options

| Option | Result |
|---|---|
| Priority queues at the sender, told the link's rate (the prototype) | Append p99 11.4 ms. It needs a setting, and cannot protect a receiver that many nodes send to. |
| Priority queues with no rate | Not built. Priorities order one socket's queue, but the queue that hurts is shared between sockets: at the card, in a switch or at the disk. |
| Pace only background work, by commit latency (0.2) | A commit's time includes an fsync, whose noise is larger than the queue to be found. |
| **Pace only background work, by the standing one-way delay** | Chosen. The minimum over 20 ms removes the noise, and needs no common clock. |

The signal is LEDBAT's (RFC 6817), but it is measured on the appends' own messages and not on the background's. So it sees exactly the
queues that appends meet, wherever they are, and an idle node runs background work flat out.

## Wrong guesses

- **A cut at every tick while the queue stands.** One reading lasts several ticks, and a queue takes time to drain, so the rate fell to its
  floor at each cut. Now it is cut only while the queue is growing.
- **A rate that grows by itself.** A sender 75 ms away obeys late, and the rate had doubled again by then. Now it stays a margin above what is used.
- **Unlimited debt in the token bucket.** One record of 1 MB overdrew a slow bucket for 0.8 s, while an epoch waited for the next. Debt ends after 100 ms.
- **A head's window of a quarter of `failure_timeout`.** It left 40 MB/s connections idle between large records. It is a half.
- **Windows counted only in bytes.** With entries of 1 MB a head fell to one record in flight. It now always allows a second, as TCP allows two segments.
- **The same for the client.** It changed nothing for seed 18790, where a burst of 13 MB took 565 ms. The head's link was full, since with two replicas
  it also shipped to one region. Now only followers ship.
