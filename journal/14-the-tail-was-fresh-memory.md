# Page faults caused the latency tail at 2 million appends a second

2027-01-01. Status: in use. Code: `crates/storage/src/writer.rs`.
Repeat with `sennit bench testing/workloads/one-region.toml`.

Two kinds of 32-core virtual machine appear here: an Intel one that was also building other things, and fresh AMD ones
that ran nothing else. The AMD ones differ from one another more than any two of our versions do, so each comparison
below was made in turn on one machine. Runs are 7 s.

## The problem

At 2 M/s a run had a p99 of either 10 ms or several hundred, with the same median. We traced each record through a
round. The median was as designed: 0.6 ms to the followers, 0.4 on their disks, 0.6 back. The tail was single rounds of 2
to 8 ms, and a profile of just those rounds showed two kinds. In most there was one sample, so the host had taken the
core away. In the rest the kernel was clearing one fresh huge page, for 5 ms.

The second kind feeds itself. A stall makes queues grow, growth takes fresh pages, and each of those is another stall.

## A warm reserve

While a process is busy, a thread allocates 128 MiB twice a second, touches it and frees it. The allocator then always
has resident memory to hand out, and the faults fall on a thread that nobody waits for. The benchmark keeps 512 MiB.

| 2 M/s, logs in memory, Intel | Append p99 | Faults on deciding threads in 7 s |
|---|---|---|
| Without | 184 ms, 471 ms | 252, 372 |
| With | 4.3 ms, 4.4 ms | 3, 13 |

It costs a busy node up to 128 MiB and 2% of a core, and an idle one nothing. Touching the whole cache at start-up would
have cost an idle `dev` cluster 3 GB, and would not have covered the queues.

## One write at a time, or two

A write waited for the one before it, and then for the deciding thread to hear of that. We let a second begin meanwhile.

| Append p99 on disk, AMD | One at a time | Two, from 32 KiB |
|---|---|---|
| 1 M/s | 9.0, 9.4, 41 | 9.2, 9.5, 10.1, for 4% more CPU |
| 2 M/s | 17, 19, 21 | 18, 219, 1081 |
| 3 M/s on six nodes | 110, 363, 3703 | 39, 59, 93 |

It helps only when the disk is behind, so **a second write now begins only for a large batch:** a 512th of a segment,
which is 256 to 512 KiB. With that rule, 2 M/s gave 20, 31 and 688 ms against 13, 97 and 98 for one at a time, which is
noise. The last commit with one at a time is `6845afd`.

Each writing thread has its own handle on the file. The kernel reports a failed write once to each handle, and one thread
could otherwise take the other's bad news and leave it to acknowledge.

## What gained nothing

| 2 M/s on disk, AMD | Append p50 | CPU-s a million |
|---|---|---|
| As it is | 5.3, 5.7, 7.2 | 2.5, 2.6, 2.7 |
| Clients on the sending thread | 6.5, 6.8, 6.9 | 3.0, 3.0, 3.0 |
| Peers heard on the sending thread | 5.2, 6.3, 7.7 | 3.0, 3.1, 3.2 |

- **Whole-program optimisation** in one unit, and decoding numbers a word at a time, moved CPU by less than the noise. The
  deciding thread waits for memory and for the kernel, not for instructions.
- **Rolling a segment** was our first suspect for the tail. It takes 3.5 ms against 1 ms for a write, three times a second
  on each node, so we left it.

## A small saving

A small write used to clear the blocks after itself, whatever came before it. At middling loads large writes then
overwrote the zeros at once. Clearing only after 16 small writes in a row took the disks from 4.2 to 3.8 times the payload
at 1 M/s, and from 11.6 to 6.9 at 100,000 a second (one run each).
