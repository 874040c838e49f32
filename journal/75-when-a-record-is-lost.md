# A record is lost only when every possible holder says that it lacks it

2027-01-01. Status: in force. Code: `crates/protocol/src/repair/backfill.rs`, and `plan_salvage` in
`crates/storage/src/store/find.rs`. Repeat with `cargo test -p sennit-cli --test processes damage::`.

## The problem

A replica turns a damaged record into a gap, and sends readers to another replica while it fills that. If all replicas had
the same gap, readers went round them until their 30 s were over, and were told that the lane "did not answer in time". That
included readers of the lane's other shards. `status` said only that history was being filled in.

We expected to have to add repair from other regions. It was there already, and now has a test on real processes.

## Options

- **Give up after a time, or after so many tries.** A slow rebuild or a split would then be called data loss. Rejected.
- **Let the client conclude it,** once each replica has sent it elsewhere. A busy replica says the same, the client knows
  nothing of other regions, and `status` would not learn of it. Rejected.
- **Ask for a positive statement.** A source of history now answers `Lacks` with a range if it has a gap there, and `Missing` if it
  only cannot send. The replica's verdict needs `Lacks` from every node of its region, and from every replica of the lane in
  each living region. Chosen: it has no threshold, and a node that is down can only delay it.

The verdict changes nothing on disk. Repair goes on asking, and the verdict ends when the gap is filled or trimmed.

## Readers of other shards

Each shard's run in a record has its own checksum, and the index says where the runs are. So the store remembers where a
damaged record lies, and a read of some shards tries it anyway. This fails if the record's header is damaged too, or if the
damage is in the part of the log that a restart scans, which has no index to say what the record held.

## Not done

There is no command to accept the loss and skip the record. One that was never shipped blocks the shipping of its lane.
