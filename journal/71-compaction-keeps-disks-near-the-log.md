# Compaction keeps a disk near the size of its log

2027-01-01. Status: replaced by [103](103-compact-only-where-it-pays.md), which keeps its rules for trimmed segments and full disks.
To repeat: `cargo test -p sennit-storage --test store retention`, and `cargo test -p sennit-cli --test processes retention`.

Once [lanes decide what is kept](70-a-lane-commits-its-trim.md), a disk cannot make room by dropping entries. Two things then take
space that `retain_bytes` does not count: padding, which is most of a quiet log, and trimmed records in a segment that also holds
newer ones, as on a rebuilt node.

We could have charged each record a block. But lanes share blocks, so that overcharges by up to the number of lanes, and a quiet
region would keep a few thousandths of what it was asked to. So a node writes the remaining records again, and deletes the segment.

| A segment is squeezed | When |
|---|---|
| if it has trimmed records, and at most a quarter of it is in use | always |
| if at most three quarters of it is in use, the emptiest first | while the store is three segments over `retain_bytes` |
| if that gains a sixteenth | while it is short of space, and so refuses appends |

0.2 squeezed only when short of space, and only if the result was a quarter of the size and under 16 MiB. A segment of 256 MiB with
five times its payload in padding never qualified. Now each segment's bytes in use are known from its index, and it is rewritten 2 MiB at a time.

## Wrong guesses

- Squeezing one segment at a time. With segments of 32 KiB, a checkpoint and a part-filled block ate the gain, and 400 records of 500
  bytes took 536 KiB. A step now takes as many segments as it needs for the gain, and they take under 450 KiB.
- Squeezing remnants only when over the limit. A drained node kept 20 MiB of trimmed entries, pinned by a few records of a quiet lane
  whose own trim had yet to move.
- Counting a bundle that was trimmed in part as a remnant. It can be written only whole, so the storage model rewrote it for ever.
- Asking for the same gain when short of space, with extents of a sixteenth of `retain_bytes`. Each stream keeps up to an extent more than
  it must, and a node that kept 512 KiB in 768 KiB of room stayed full for good in 5 seeds of 5,600.
