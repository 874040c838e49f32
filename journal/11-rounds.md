# Thread wake-ups cost more than the appends did

2027-01-01. Status: succeeded by [91](91-batch-once-at-the-head.md) and [92](92-the-engine-sends-until-it-is-busy.md). Code: `crates/node/src/shared/rounds.rs`.
Repeat with `testing/compare/brief`.

All figures are from a 32-core virtual machine. Unless it says otherwise each is one short run of `testing/compare/brief`, which
is enough to see the large effects here and not the small ones.

## The problem

v0.1.0 used 5.5 cores at 10,000 appends a second, and 7.7 at a million. A cost that hardly depends on the load is not
the appends'. A profile had 45% of its samples in switching and waking threads, and no function of ours above 1%.

## What we tried

1. **The engine on the thread that reads the sockets, and rounds.** When a busy thread runs out of work it sleeps out
   the rest of a round *before* it waits for its sockets, so what arrives meanwhile wakes no one. Rounds shrink to
   nothing as the load falls. With the disk change below, p50 at 10,000 a second went from 2.3 ms to 1.3 ms.
2. **One thread for everything** was cheapest (1.8 CPU-s a million against 2.4) but stopped at 2.7 M/s on tmpfs.
3. **Three like threads, all paced,** was a wrong guess: a message waits half a round at every thread that it crosses,
   and p50 at 1 M/s was 9 ms.
4. **Threads by job.** Sending is the dearest part, and is caused by the engine, so it needs no pacing and adds no wait.
   Clients move off the engine's thread only when there are many. This is what we kept: p50 is 4.3 ms at 1 M/s.
5. **Clients** used to allow two batches in flight, which added up to half a round trip. They now allow eight, at least
   0.7 ms apart.

## The disk

A sync of a growing file must also save its length, and takes twice as long as an overwrite. So a deleted segment is
kept for the next, and a small write clears some blocks beyond itself. The price at light load is that the disks take
37 times the payload instead of 10. Recycling also made stale bytes look valid, which [became a bug](bugs.md).

We then spent a round of experiments on a collapse to 600,000 a second, ten seconds into every fast run. We suspected
the recycling. But it came at about 13 GB written whatever the rate, before retention had begun, and went away when
the log stayed within 4 GiB. We take it to be the host's cache.

## Memory

The allocator gave pages back after a second, and nodes took 10,000 faults a second getting them again. Keeping them
for a minute took the flat-out rate from 3.0 to 3.7 M/s.

## Overload fed on itself

Offered 3 M/s, v0.1.0 did less than it could and failed over dozens of lanes. There were four loops:

- Every record listed every open slot, so a lane that was behind wrote more. With only atomic appends it fell to 12,000
  a second. A record now lists the oldest slot of each shard.
- Clients and deciders repeated after a fixed time, so slow answers doubled the load. Clients now wait for three times
  the recent latency, and deciders repeat quickly only after a failover.
- A head scanned all of its waiting appends at every commit. They now queue by what they wait for.
- A head blamed any follower that was slow, even when all were. A member now lags only compared with another.
