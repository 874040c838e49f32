# All of a node's streams share one log

2027-01-01. Status: in use. [102](102-packs.md) adds compacted files beside it. Code: `crates/storage/src/lib.rs`.
Repeat with `cargo run --release -p sennit-storage --example throughput -- FOLDER`.

## The problem

A node holds dozens of streams: each of its lanes, from each origin. An append is acknowledged only after a sync,
and a small sync takes about 0.3 ms. A node must take 600 MB/s, write at most 1.25 bytes for each byte of payload,
replay one cold shard without reading its whole lane, and start quickly however long its history is.

## Options

| | Syncs in a round | Bytes written | One cold shard |
|---|---|---|---|
| A file for each stream | one for each busy stream | 1× | needs an index |
| A shared journal, then a file for each shard | 1 | at least 2× | sequential |
| One shared log, with an index by shard | 1 | 1× and the index | scattered reads |

The first spends the latency budget on syncs, and the second cannot meet the limit on bytes. They were ruled out by
this arithmetic, and not built.

## What follows from one log

- **Nothing is cut or rewritten.** Each write starts a fresh 4 KiB block, and each restart a fresh segment. Recovery
  never has to tell a torn tail from damage. The price is up to 4 KiB of padding for each sync, which is most of
  the bytes on a nearly idle node.
- **Only committed records are indexed**, so no index is ever truncated. A commit costs no write, because the next
  record proves it.
- **Each segment can be scanned alone**, because it opens with a checkpoint and closes with commit marks. An index
  is therefore disposable, and start-up replays one segment.
- **The protocol's thread never walks a record to store it.** The job that writes a record notes where its runs are.
- **Trims are saved in a small file of their own** before a segment is deleted. In the log they would queue behind
  the very write that is stuck for want of space.

## Measured

`cargo run --release -p sennit-storage --example throughput -- FOLDER` writes 30,000 records a second for 6 s. Each
has 100 entries of 200 bytes over 25 shards, and retention keeps 2 GiB. These are three runs on ext4, on a 32-core
virtual machine that was busy with other work, so the times are rough.

| | |
|---|---|
| Payload | 600 MB/s |
| Disk bytes for each payload byte | 1.05 |
| Time on the protocol's thread | 2.7 to 3.1 µs a record |
| A write and its sync | median 0.5 to 0.8 ms, p99 8 to 11 ms |
| Start-up with 2 GB | 0.21 to 0.34 s |
| Replay of one shard in 400 (5 MB) | 41 to 70 ms |
| Replay of one lane (117 to 134 MB) | 114 to 236 ms |

## What failed

- Deleting a 256 MiB segment with one `unlink` held up the log for 38 to 48 ms each time, on a filesystem mounted
  with `discard`. Since the third run the file is shrunk 4 MiB at a time, with pauses, and that stall is gone.
  Writes of 5 to 12 ms remain, often while an index is being written, and the worst took 27 ms. That needs a look
  on a quiet machine.
- The model test found that a torn write could keep an install and lose the records before it. Replay then dropped
  a tail of durable records, whose commit it could no longer prove. An install names the tip that it left, and is
  now ignored if replay cannot reach that tip and has a tail to lose.
- It also found that a read which went to disk only for the tip's holds could come back after the tip had moved, as
  a page that was neither at the end nor past its seek. Such a read is now planned again.

## Read errors and released ranges

A read error makes a gap, as a bad checksum does. But it may pass, so no file is deleted for one. Checkpoints list the ranges that a node has released, so that a restart does not find them again.
