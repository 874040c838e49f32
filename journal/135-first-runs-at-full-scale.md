# The first runs at full scale were limited by packets and by moves

| | |
|---|---|
| Date | 2027-01-01 |
| Status | Open. These are first runs, made to find causes. Most targets are missed. |
| Code | `crates/protocol/src/control/placement/load.rs`, `crates/protocol/src/flow/pacer.rs` |
| Repeat | `testing/workloads/machines.toml` without its `threads`, `step` and `batches_in_flight`, on [several machines](../docs/BENCHMARKS.md#several-machines) |

Every figure is from one run, on four-core VMs in three sites 150 ms apart, whose traffic crosses a tunnel that runs on their own cores. No run delivered a wrong
entry. The 48-server runs are of 11a55645, from before nodes aligned their group commits, and the others are a little older.

## 3 million a second on 48 servers

| | Seconds | Append p50 (ms) | Append p99 (ms) | Remote p50 (ms) | Remote p99 (ms) | Head changes | Server cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| Default settings | 45 | 47 | 160 | 819 | 3,359 | 12 | 41.8 |
| `round` and `linger` of 10 ms, and a pacer's target of up to 24 ms | 25 | 38 | 99 | 553 | 1,753 | 13 | 42.3 |
| Version 0.2, tuned, on other machines of this kind | 600 | 45 | 201 | 700 | 4,800 | | 33.4 |

That is 72,000 appends a second for each core used, where 0.2 had 90,000 and the target is 150,000. Most servers sent 20,000 to 35,000 packets a second, and had 2.5 of their
cores busy, of which Sennit had 0.9. *Longer* batches gave *lower* latency, so packets probably queue in the tunnel. No bare control has been run beside this load.

- **The batch interval should follow the measured commit time.** A fixed 4 ms is too short where a commit takes 40.
- **Background work gets nothing.** The standing delay is 5 to 10 ms with no background work at all, so the three nodes that we looked at sat at the pacer's floor.
- **The balancer never rests.** Each region raised a handicap 6 to 17 times and moved lanes 6 to 9 times in 70 s. Since steps are limited in all, a new one takes
  an old one back, and both cause moves. Each move holds up two other regions for a round trip or more.

## Splits at the peak

| 15 s apart | Flow resumes (s) | Backlog readable (s) | Longest append (s) | Afterwards |
|---|--:|--:|--:|---|
| 24 servers at 1.5 million a second, default settings | 1.17 | 14.4 | 0.84 | Lag fell by a quarter second each second, which is the guaranteed share alone. |
| 48 servers at 3 million, pacer's target up to 24 ms | 1.42 | 21.7 | 1.42 | **Lag did not fall,** heads changed 45 times, and local delivery fell 6 s behind. |

The heal's time is known to about a second. We had guessed that a higher target would let the backlog drain. It only overloaded the nodes, so the limit stays at 8 ms.

## Hot spots and failures, on 24 servers at 1.5 million a second

A hot spot of a million a second more got about 700,000 on four shards and 500,000 on one. Other lanes' p99 was 1 s, and remote delivery fell 30 s behind.

In the run that followed, a kill of the controller's leader raised append p99 from about 80 ms to 125, and a freeze raised it to 479. Later the load could not be carried,
because three nodes of one region had been given a third of a share each. [Handicaps are now limited](134-fewer-and-cheaper-moves.md), and this run has not been repeated.
