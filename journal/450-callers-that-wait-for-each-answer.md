# Callers that wait for each answer

2027-01-08. Status: in use. Code: `machine/append/pace.rs` and `in_flight.rs` in `client`.

## The problem

[The interval](270-one-interval-for-all-lanes.md) spared four connections that wait for each answer. Five made a node batch, and so did two threads of one client, or two HTTP clients of one gateway. Each then got one append in 4 ms.

## The options

- **Spare 32 connections** (ebe058a7). It was not run. It does nothing for a shared connection, and a client that writes to three nodes is seen by each about as seldom as one of the scene `light`, which must batch.
- **Have the client mark such appends.** A session knows whether each append followed the last one's answer at once. So does an HTTP connection. This was chosen, and [a Kafka producer's mark](401-a-producer-at-its-limit-does-not-make-a-node-batch.md) now uses the same field.

Appends a second, with the p99 in ms, on a quiet 32-core machine with three regions of three nodes. The script is `closed.sh` in 16087e18, which also has [360](360-when-replication-overruns-the-turn.md)'s changes.

| Clients | Sessions of each | Before (fbaffb34) | After |
|--:|--:|--:|--:|
| 1 | 1 | 1,486 (1.5) | 1,415 (1.6) |
| 1 | 2 | 1,365 (5.8) | 2,692 (1.6) |
| 5 | 1 | 1,852 (8.7) | 5,997 (1.6) |
| 1 | 8 | 1,749 (8.7) | 8,000 (2.3) |
| 32 | 1 | 5,623 (11.4) | 25,525 (2.8) |
| 128 | 1 | 20,800 (12.3) | 75,602 (5.1) |
| 500 | 1 | 61,174 (13.8) | 117,735 (9.8) |
| 1 | 1,000 | 168,129 (12.2) | 262,952 (9.0) |

With the mark alone, simulated callers wait 1.0 to 1.3 ms each, and the counts of `costs.rs` stay within their limits. `light`, `trickle` and `many-clients` take the same cores as before.

We expected to need a limit on marked appends. None showed: a busy engine's rounds grow longer, which batches them anyway. The servers' cores were not measured in these runs.
A node that batches for other callers still holds marked appends. HTTP callers were not timed, and those that make a connection for each request are not marked.

**A lone append** had been put at a p99 of 4.9 ms, from nine appends. About 150, at ten a second, had a median of 1.1 ms and a p99 of 2.3 before this change and 2.6 after. Nothing holds it, and nothing was changed for it.

## Resends

After [a congestion](352-three-servers-a-site.md), single atomic appends waited 5 to 18 s. Reading found two causes, and each has a script in the client's `appends.rs`. The real runs were not repeated.

- A resend waited for three times the recent latency, doubled up to three times. Latency now puts it off by about 2 s at most.
- A head's `Retry` asks for a quick resend, but the next receipt of an earlier atomic append cancelled that. Batches were already spared.

A larger least window for atomic appends (cf7d85ce) was left out, since no run shows a need for it.
