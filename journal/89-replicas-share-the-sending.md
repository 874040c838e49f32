# A lane's replicas share its sending

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It replaces the `topology` setting of [12](12-four-trade-offs.md). |
| Code | `head/pipeline.rs`, `replica/follower.rs` and `shipping/mirror.rs` in `crates/protocol/src` |
| Repeat | `cargo test -p sennit-sim --test limits -- --include-ignored`, and `sennit bench testing/workloads/targets/one-shard.toml` |

## The problem

A head sent each record to two followers, two other regions and its readers: 5.6 times the payload, against 3.3 for a follower. One hot shard
filled its head's link while the followers' stood idle.

## Options

The figures are multiples of the payload, counted and not measured, for one hot shard in three regions and with no reader.

| Replication | Head sends | Each follower sends | The busiest pair carries | Hops to the last disk |
|---|---|---|---|---|
| Fan-out, and the head ships (0.2) | 4 | 0 | 1 | 1 |
| Fan-out, and the followers ship | 2 | 1 | 1 | 1 |
| Chain, and the followers ship | 1 | 2 and 1 | 1 | 2 |
| **Stripes, and the followers ship** | 1 | 1.5 | 0.5 | 2 |

With stripes the head sends alternate records to each follower, and they swap. It is a chain whose order changes with each record, so it costs the
same extra hop as a chain, spreads the sending evenly, and halves what any one pair carries. A follower keeps a record that arrives early until the
one before it comes. The commit rule is unchanged, so the model checker needed only a case with striping forced on.

The extra hop buys nothing for a quiet lane, so a lane stripes only above `tuning.relay_above_bytes_per_s`, which is 8 MiB a second. The rate comes
from the head's window, which already measures it.

Followers ship committed records only, and used to learn of a commit with the next record. A head now tells them at once when it commits the end of an
epoch, or a quiet lane's entries would have left a keep-alive late. In the receiving region the copies pass round a ring, so each replica sends each once.
