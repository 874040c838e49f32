# The head logs an entry's time, and the client puts its key and headers in the payload

2027-01-01. Status: current. Code: `crates/wire/src/chunk.rs`, `crates/client/src/metadata.rs`.
To repeat: `sennit bench testing/workloads/targets/cost-1m.toml --json`, and `cargo test -p sennit-wire run`.

Entries needed a key, headers and a time, and plain appends were to get no slower or larger.

## The time

| Option | Why not |
|---|---|
| The writer's clock, in the payload | Seven more bytes in each append. A repeat under an idempotency key would be another entry. A search by time would use one clock and the entry show another. |
| The record's header, which has the head's clock already | Runs are read without their headers, and a bundle keeps only the last. |
| Derived from the stamp | Epochs are not times, so a reader would look each one up. |
| **Once in each run** | Six bytes a run. |

A run used to give its first entry's stamp in full, beside the newest. It now gives the distance between them, which saves about
as much. For 200-byte entries, in a region that has run for a day:

| Entries in the run | Before | After |
|---|---|---|
| 1 | 221 bytes | 227 bytes |
| 2 | 432 bytes | 430 bytes |
| 10 | 2,056 bytes | 2,054 bytes |

So a run of one entry grows, but such a record is mostly header and padding. Admissions have no time. In a bundle, an entry from
another record than the one before it takes two or three more bytes. What a client sends is unchanged.

An atomic entry is written by each of its lanes, and so has several times. One time would have to travel in the decision.

## The key and headers

A flag in the run would have to pass through batches, reservations and decisions. Instead, every entry that has a shard of a topic
begins with the length of its metadata. No entry of version 0.2 has such a shard, so nothing is ambiguous, and servers are unchanged.
The price is one byte for a topic's plain entry, and that numbered shards have no keys. That has a use: `--key` meant an idempotency key
in 0.2, and an old script now gets an error where it would have lost its protection in silence.

## Speed

Plain appends at 1 million a second on a 32-core VM, for 15 s, four times each and alternately. "Before" is commit 2998d3b with
the runs of 4f3f145, and "after" is 125ba20. Each cell is a median, and then the range.

| | Before | After |
|---|---|---|
| Server CPU seconds for a million appends | 8.05 (8.00 to 8.13) | 8.09 (8.07 to 8.11) |
| Bytes on disk for each byte of payload | 4.54 (4.52 to 4.58) | 4.57 (4.56 to 4.58) |
| Append p99 | 8.9 ms (8.6 to 24.4) | 8.9 ms (8.7 to 9.6) |

The first two medians are half a percent worse, and inside the old range. For bytes that is likely real: cold shards have runs of
one entry. Appends to topics were not measured.
