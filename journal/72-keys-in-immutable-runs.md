# Idempotency keys live in one lane each, in immutable runs beside its state

2027-01-01. Status: adopted. Code: `crates/protocol/src/state/keys/mod.rs`, `crates/protocol/src/lane/head/key_clock.rs`,
`crates/storage/src/store/attachments.rs`. Repeat with `sennit dev --regions east --retain-bytes 768MiB` and
`cargo run --release -p sennit-lab --example key_soak -- .sennit/cluster.toml 10000 860`.

## The problem

Version 0.2 kept a key in the lane of one of its entry's shards, with only a stamp. On a real cluster of that version:

| After `order-17` was appended to shard 3 | The answer | The log |
|---|---|---|
| The same key on shard 19, in the same lane | 200 | nothing new |
| The same key with another body | 200 | nothing new |
| The same key on shard 4, in another lane | 200 | a second entry |
| The same request after 89,600 other keys, which took 7 s | 200 | a second entry |

We wanted a key to stand for one entry, for ten minutes, at 10,000 keyed appends a second. That is 6 million keys, perhaps in one lane.

## Where a key lives

Its hash alone chooses its lane, so every use of a key meets the same table. That lane coordinates the append as it would an
atomic one, and may hold none of the shards. The server computes 128 bits of SHA-256 over the key, the shards and the data.
A fingerprint from the client would have saved that work, and would have been the client's to forge.

A coordinator without shards broke four assumptions:

- An entry on one shard carried no header, so it could not tell readers which reservation it ended. It now has one if it ends one.
- The coordinator counted the entry. If it holds none of it, the lane of the first shard now does.
- The client took room in the shards' lanes only, and not in the coordinator's.
- After "disk full" the client paused the coordinator's lane, whose own disks may have room.

Reads to the end needed no change, since they already wait for reservations. The price is that most keyed appends now cost what an
atomic one does, and need two lanes to be up.

## How the table is kept

A lane's state is cloned when a head opens, encoded in each checkpoint, and sent in one message to a new replica. We timed a table
of 6.8 million keys both ways, in a throwaway test at optimisation level 1 on a very busy 32-core machine:

| On the protocol thread | One hash map, as in 0.2 | Runs, at their worst |
|---|---|---|
| Clone | 677 ms | 6 ms |
| Encode | 7,900 ms | 3 ms |
| Decode | 6,500 ms | 2 ms |
| Encoded size | 313 MB, over the limit of a frame | 3 MB |
| Freeze 65,536 keys | | 12 ms |
| Look for a new key in 103 runs | | 0.004 ms |

Our first plan was to keep the runs inside the state as shared bytes. That frees the protocol thread, but not the disk or the link.
By calculation, every checkpoint would write 340 MB ahead of all appends. A new replica would have to receive as much before its lane
could commit, and would be replaced as a laggard after 0.4 s. We did not build it.

So the state only names its runs. A background job writes each to a file once, and until then checkpoints carry it. A new replica joins at
once, and fetches the runs as a learner. A head that lacks a run makes new keys wait, and never takes them for unused. If every
copy is lost, they wait until the run would have expired. A former member frees its runs after twice the window.

## When a key expires

Wall clocks jump, and differ between heads. Timing each run afresh after a failover is safe, but a lane whose head moved every few minutes would
never expire anything. So each lane has a key clock in its log. A head adds the time that it sees pass, at most 40 ms a tick, and logs
the reading along with what to freeze and expire. Replicas consult no clock and no setting.

At first the head logged a reading every 5 s. The simulator's check that an idle cluster stops writing failed at once. A reading now
rides on a record that is being written anyway, and an idle lane writes only to freeze or expire a run. A failover therefore sets an idle
lane's clock back further, which only keeps its keys longer.

## Room

A token may hold four times what is still free, as in Choudhury and Hahne's dynamic thresholds for switch buffers. Fixed shares would
need the number of tokens, and would waste the room of quiet ones. With room for 12 million, one token can hold 9.6 million, and
10,000 a second needs 6.9 million. Several tokens that flood together can still leave very little: four leave a six-hundredth.

## Upgrading

Keys from 0.2 have no fingerprint, so their stamps could vouch for the wrong entry. Forgetting them would append a retry twice. Their
old lane is always one of the append's lanes, so each participant looks in its old table, and a repeat is answered "too old".

## On real processes

Four nodes took 10,000 keyed appends a second of 200 bytes for 860 s. One key in fifty was repeated at the age of 598 s, all through the faults below.
The build was at optimisation level 1, the disks were in memory, and the machine had nearly three times as much work as cores. So the
times are upper bounds for the protocol, and say nothing of real disks. Retention made the segments 96 MiB, so checkpoints were frequent.

| | 1 lane | 16 lanes |
|---|---|---|
| Appended, and read exactly once | 8,600,000 | 8,600,000 |
| Repeats that got their first stamp | all 52,400 | all 52,400 |
| Keys in the full table | 6.8 million | 6.8 million |
| Files of a node that holds them all | 326 MiB | 324 MiB |
| A follower's memory at 60 s, and when full | 103 and 441 MiB | 538 and 916 MiB |
| Slowest append in 10 s: first minute | 19 to 61 ms | 28 to 121 ms |
| The same with the table full | 29 to 58 ms | 78 to 150 ms |
| The same when a head was killed, and new replicas joined | 66 ms | 215 ms |
| The same as an empty node took its lanes back | 55 ms | 374 ms |
| The same when all four were killed and restarted | 1,200 ms | 2,000 ms |
| A new replica fetched all of the lane's keys in | 3.8 s | not timed |
