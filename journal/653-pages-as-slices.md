# 653: Pages as slices

2027-01-10. Status: in use. Code: [`wire/src/fan_out.rs`](../crates/wire/src/fan_out.rs), [`fragment.rs`](../crates/wire/src/fragment.rs) and [`page_parts.rs`](../crates/wire/src/page_parts.rs).

## The problem

A profile of 0.6.0 at 2 million appends a second showed a tail's bytes being handled many times. With one lane for each node, a record is some 300 KB, and an update of three origins passes 640 KiB.

| For each byte of such an update | 0.6.0 | Now |
|---|---|---|
| The node copies it, if its chunk is under 2 KiB | Twice | Never, beside wanted neighbours |
| The node sums it | Twice | Never, if its slice is most of its record |
| The node concatenates it | Once | Never |
| The client joins the parts | Once | Never |
| The client copies it, if its chunk is under 2 KiB | Once | Never, beside wanted neighbours |

The roofline is the kernel's copy at each end, and the client's one checksum. A profile of a tail of one lane (60 MB/s, in the test profile) is there: the sending thread has 109 samples in the kernel's copy and
4 in `memmove`, and its checksums are too few to be listed. The tail has 88 in the kernel's copy, 16 in its checksum and 9 in `memmove`.

## The design

- **Stretches.** `FanOut::deal` merges each chunk's readers with those of the chunk before, so each reader gets its neighbouring chunks as one slice. A chunk that it did not name ends the stretch. The node and the SDK share this.
  A stretch that does not fit the window is tried chunk by chunk, so a quiet shard still outlasts a busy one.
- **Sums.** A CRC is linear, so a slice's follows from the record's and those of the two ends. The end after it is taken off by multiplying with the inverse power of x. Rot in the node's memory now fails the frame, where it used to get a fresh sum.
- **Parts.** A large page's fragments go ahead of it as frames of their own. No frame has more than 640 KiB of entries, which was already the most that a receipt could find ahead of it.
  A fragment that is itself larger goes in pieces of 64 KiB, which are summed once and joined once.
- **A reader that stalls.** A slice keeps its whole record in memory. So while a connection is behind, an update's slices of under an eighth of their records are copied.

| Option not taken | Why |
|---|---|
| Raise the limit to 16 MiB, as the prototype did | A receipt would wait behind all of it. No test of a real node noticed that, so `node/tests/node/pages.rs` now does. |
| Sum a slice from its chunks' own checksums | It costs a multiplication for each chunk, and one damaged chunk would fail the frame, and so every reader on the connection. |
| Pieces with no checksum of their own, read into place | It would also spare the largest fragments their copy. But it needs a second kind of frame, and a system call for each piece. Not built. |
| Cut a large fragment between chunks | The client would merge the pieces' entries, which is estimated to cost as much as the copy. Not built. |

## What it gains

These are three runs of 4 s each, in turn, with three regions and three lanes on tmpfs, at 1.5 million appends a second. This change was timed only together with [654](654-heavy-readers-move.md).

| | Servers' cores | Append p99, ms | Load's cores | Busiest data thread |
|---|---|---|---|---|
| Before | 10.44, 10.38, 10.80 | 12.4, 12.5, 13.4 | 5.7, 5.6, 5.9 | 66-70% |
| After | 10.47, 10.51, 10.97 | 12.0, 12.5, 12.9 | 5.6, 5.7, 5.9 | 58-62% |

**No CPU is saved at that rate,** which was a wrong guess. Few updates should pass 640 KiB there, and the other thread's wake-ups probably take what the rest saves.
The gain should come at 3 million, where the prototype fell behind without its version of this change. This version was not timed by itself at that rate.

## What is left

- At 3 million a second, the threads that send pages still spend 0.16 cores on checksums, and the tails 0.40 in `memmove`. Records of over 640 KiB are the likely cause, or readers that fell out of their subscriptions. That was not traced.
- A read's own pages have no derived sums, and their slices are not copied when their reader stalls.
- Only entries count towards the 640 KiB. A page with tens of thousands of open reservations would go whole.
