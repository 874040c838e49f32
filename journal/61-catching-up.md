# A backlog of small records is shipped in bundles

2027-01-01. Status: its bundles are in use, and [88](88-one-scheduler.md) succeeds its pacing. Code: `crates/protocol/src/ship/bundler.rs`.
Repeat with `sennit bench testing/workloads/split.toml`.

**The problem.** On 48 machines, 32 million entries took 41 s after a ten-minute split. Local p99 rose fivefold, memory
nearly trebled, and after short splits under load nothing flowed for up to 4.3 s. Three shortened copies of
`testing/workloads/split.toml` showed the same on one machine:

- *Tiny:* 60,000 a second over 24 lanes, a 32 MiB cache, and 32 s apart. The backlog is 1.3 million.
- *Busy:* 450,000 a second, and 15 s apart. The backlog is 4.5 million.
- *Narrow:* 180,000 a second on three nodes a region, 12 s apart, over links of 400 Mbit/s. They allow about 4.1 s.

Each figure is from one run, on a shared 32-core machine with its data in memory. Other work landed between the two
rows of each pair. Append p99 is that of the worst second; before the split it was about 4 ms in *tiny* and 11 to 18 in
*busy*.

| | Flow resumes | All readable | Append p99 | Longest local delivery | Peak memory |
|---|---|---|---|---|---|
| Tiny, before | 2.0 s | 2.7 s | 218 ms | 500 ms | 398 MiB |
| Tiny, after | 0.6 s | 4.5 s | 28 ms, and then 10 | 92 ms | 213 MiB |
| The same, never giving way | 0.6 s | 1.7 s | 34 ms | 164 ms | 226 MiB |
| Busy, before | 1.0 s | 6.3 s | 99 ms | 1,327 ms | 1,001 MiB |
| Busy, after | 0.6 s | 3.8 s | 37 ms | 255 ms | 620 MiB, from 509 |
| Narrow, with bundles and the throttle | 0.5 s | over 15 s | | | 945 MiB |
| Narrow, after | 0.6 s | 4.7 s | 13 ms, from 10 | 51 ms | 526 MiB |

Runs differ a good deal: *tiny* took 2.8 to 4.5 s, with a worst p99 of 12 to 76 ms. **So p99 still more than doubles for
a second or two** on this machine, which the load alone nearly fills.

## Tiny records

A quiet lane's record is over 100 bytes of header, receipt and checksums around an entry or two, in a disk block of its
own. Ten minutes is some five million of them for each node to take in, so 5 s leaves a microsecond for each.

| Option | Why not, or why |
|---|---|
| Fewer, larger records at the head | Every append at light load would wait for them. |
| Compress the messages | They already were. It saves none of the work for each record. |
| Read ahead, and make each step cheaper | A sender would still read gigabytes of padding, and three replicas would index each record. |
| **Bundles, packed during the split** | All later steps, readers too, see one record for hundreds. The sender has the whole split to prepare. |

The first three were only estimated. A bundle spends a byte on each entry to say which record it came from, so a page
can begin in the middle of one. Keeping every header would have let a page end there too, for some 17 bytes a record. The
one reader of inner headers was `links`, which now finds them among the admissions.

## Giving way

[A later entry](66-full-links.md) changed how strain is judged, and how the speed answers it.

Whether the disk, a link or a core is short differs from machine to machine, so no fixed ration suits. A feed watches
what matters, the time that commits take at both ends, and slows down when that is 75% above the usual. It keeps a
quarter more than the stream's own growth whatever happens, so at worst a catch-up takes four times as long as the split.
The table shows the price: 4.5 s against 1.7. Set `tuning.catch_up_slowdown_percent` very high to have the speed.

Flow resumes sooner because each feed begins with a small read, where every lane used to send megabytes at once. The
simulator objected to the first throttle: with 7 MB in one epoch, the heal took over a second. The first epoch, and any
that is slow to end, now goes at full speed.

A region also no longer holds back one neighbour's live entries for the sake of another that is minutes behind both.

## Wrong guesses

- **That a full link would only be slow.** It never recovered. Records that had queued for 400 ms were taken for lost and
  pulled again, behind themselves. Now any older message from the same node counts as progress, what has arrived beyond a
  hole is kept, and each false alarm lengthens the wait.
- **That the memory was queues.** With the throttle in, a node still grew by 200 MiB, and a profile of the heal showed the
  kernel clearing fresh pages. Messages and bundles of 256 KiB used sizes of memory that nothing else did. At 60 KiB,
  and with bundles kept out of most of the cache, it grows by 40 to 180.
- **That shipping every round was where three regions' CPU went.** Nothing can be admitted before its epoch closes, so
  feeds now wait for that. At 500,000 a second it saved a tenth of the servers' packets, and no CPU that we could tell
  from noise: 24 to 28 s a million, against 26 to 30. Waking threads is the largest item in the profile. Remote p99 was
  131 to 139 ms, against 138.
