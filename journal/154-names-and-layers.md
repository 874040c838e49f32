# The code uses the field's words, and its modules are layered

2027-01-01. Status: in force. Code: `crates/protocol/src/lib.rs`, `crates/node/src/lib.rs`, `testing/`.
To repeat: `cargo test -p sennit-cli --test documents layers`, and `cargo run -p sennit-sim -- --seeds 1000` before and after a change.

## The problem

Version 0.2 had a private vocabulary, and used "settle" in seven senses. Nine modules of `protocol` were one import cycle around `Host`,
because each kept its messages and its replicated state beside its behaviour, and `Host` held or sent them all. Over a hundred timeouts
were spread through the two crates, several of them called `PATIENCE`.

## What was done

- About 900 names changed. Commands, settings, JSON fields, metrics and the SDK's public names did not.
- `state` and `messages` lie below `context`, which lies below the roles. A message's methods that need the context stay with the role that
  uses them, so the type is low and its behaviour is high.
- A test holds the imports to the table in each `lib.rs`. It is stricter than a search for cycles, and keeps that table true.
- Of about 480 functions that took the whole context, 70 used one field, and now take that. Most of the rest use the time, the store and the
  output queue together. They were left alone, since three more arguments on each would be harder to read.
- `sennit-cli` has a feature `testing`, without which nothing under `testing/` is built.

## Earlier names

Older entries of the journal use the names on the left.

| Before | Now |
|---|---|
| `RunId`, run | `BootId` |
| birth | `RegionUuid` |
| `Links` | `EpochVector`, in fields called `deps` |
| `Run`; chunk of a page; chunk of a pack | `ShardChunk`; fragment; section |
| `Summary`, `Spread` | `StreamState`, `AtomicHeader` |
| slot, hold | reservation, open reservation |
| `Decider`, `Step`, `Post` | `Coordinator`, `AtomicMessage`, `Outbox` |
| `Pen`, `Lobby`, `Submission`, `Writers` | `RecordBuilder`, `WaitQueue`, `PendingAppend`, `DedupTable` |
| `Synced`, `Nudge`, `Lacking`, `Transfer`, `Sealed` | `Ack`, `AckProbe`, `CatchUpRequest`, `CatchUp`, `LogStatus` |
| `News`, `Inquiry`, `Floor`, `Opener` | `ClockUpdate`, `ClockQuery`, `AdvanceClock`, `EpochAdvancer` |
| `Host` | `NodeContext` in `protocol`, `Shared` in `node` |
| `Map`, `Roster`, `Lineage`, witness | `ClusterMap`, `ReplicaSet`, `GenerationHistory`, intact member |
| a controller's incarnation, forming, `Roll`, `Scene` | `ControllerEpoch`, bootstrap, `FailureDetector`, `ClusterView` |
| `Copy`, `Feed`, `Puller`, `Scout`, `Hail`, `Neighbours` | `Mirror`, `MirrorSender`, `MirrorReceiver`, `SourceProbe`, `RegionPing`, `RemoteRegions` |
| `Door`, `Switchboard`, `Tray`, `Pulse`, `Pass` | `Acceptor`, `IoThreads`, `InputBatch`, `LinkAck`, `Authorization` |
| `Errand`, `Pipe`, `Parcel`, `Throttle` in the SDK | `Operation`, `LaneWriter`, `Batch`, `CongestionWindow` |
| `Mark`, `Chore`, `Survey`, `Fact`, a sealed segment | `Lsn`, `BackgroundJob`, `TrimScan`, `MetaRecord`, a rolled segment |
| `planted/`, the crate `history` | `testing/mutants/`, `testing/checker` |

## A wrong guess: that rewording a log line changes nothing

The simulator aims faults at moments of recovery, and tells one kind of moment from another by the sum of the bytes of a log message or
`reached!` mark, modulo 32. So to reword one changes what seeds do, and a seed in `regressions.txt` may stop reaching its bug. The eleven marks
that used old names were given wordings with the same sum. A key that is independent of the wording would be better, but it too would change
every seed once.

## What was not done

The tests of real processes keep a small client of their own, in `crates/cli/tests/processes/rig`, beside the load generator of `sennit bench`.
To replace it would change the workload of fault tests. The audit keeps its own on purpose.
