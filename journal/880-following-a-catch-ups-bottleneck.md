# 880: Following a catch-up's bottleneck

2027-01-10. Status: measured, and nothing is in use. The switches are in 499c24fa.

[800](800-the-roofline-of-a-catch-up.md) left 30 million entries at 5.3 to 6.1 s, against 5, with four limits close together. We moved them in turn. **The best run took 5.26 s, and no change showed a gain by itself,** so none was kept.

## The runs

These are single runs of `catch-up-full` on 32 cores with tmpfs. None had a violation. The first three had hosts that withheld 0.2 cores at most, and the first was on another VM than the next two.

| Change | Seconds | Longest stall, ms | A node stores, GB/s | Waiting in its memory, MB | Window for copies, MB |
|---|--:|--:|--:|--:|--:|
| None | 5.73 | | About 1.2 | | |
| Four threads for bulk, and links that use eight connections at once | 5.26 | 124 | 1.1 to 1.25 | 100 to 300 | 3.6 to 4.8 |
| Those, the next segment allocated ahead, a first window of 32 MiB, reads of 12 MiB, and 8 ms more for a write | 5.47 | 696 | 1.2 to 1.5 | 0 to 280 | 16.8 |
| None, while the host withheld 9 cores | 7.37 | 561 | | | |
| The second row and allocation ahead, with 2.5 withheld | 6.22 | 1,004 | | | 16.8 |
| Four threads, and 4 ms for any write, with 2.9 withheld | 6.19 | 140 | 0.9 to 1.1 | 100 to 250 | 6 to 10 |
| The same, with 5.2 withheld | 6.99 | 222 | | | |

The last four say nothing of speed. The last two also had larger pages for a tail that lags, and with the same build `catch-up` took 3.59 s and stalled for 324 ms, with 4.8 cores withheld.
The second row is no better than 800's 5.32 s, which had the eight connections and one thread. So the threads moved the limit, and perhaps not the time.

**With four threads, the limit is the log.** Records wait in memory, no bulk thread is over half busy, and the log's two threads are busy for 72% of the time together.
A node stages one window, writes it, and hears of that before it stages the next. So a write of under 3 ms leaves the disk idle for a quarter of the time.

**With everything, the limit is the hottest reader.** Copying ended at 4.5 s, with 27 of 32 hardware threads busy. That reader took 1.2 million a second, where it took 1.8 in the row above, and ended a second later.

## Why admission speeds up at the end

Each stream crosses to a region once, in one session, and the hottest has about a third of the bytes. While one bulk thread is the limit, it serves its connections in turn, so the cooler lanes finish first and the hottest then goes alone.
Admission follows the hottest, and so speeds up. When the log is the limit, it stores the oldest epoch first, and the lanes stay level: with four threads, admission was steady, and the hottest reader's local entries waited under 70 ms throughout.
What one thread does is reasoning from the rates. It fits 800's stall with 16 lanes, which we did not run again.

## What was built, and left out

Both passed 162 of the simulator's scripts of heals, links and disks, and 30 seeds. Each has a cost and no measured gain. They are the first things to time on a quiet host, together and with the eight connections.

| Change | Cost |
|---|---|
| A node with 8, 10 or 12 cores has two, three or four threads for bulk. A peer's link has a fixed one (c825e967). | In the main job at 60,000 a second, on four shared cores, nine nodes' bulk threads took 0.55 cores with four threads, twice, against 0.47 and 0.49 with one. The difference is 0.5% of what the main job uses at its peak. |
| A write that is full of copies may take 4 ms on any disk (99984a74). By estimate the log is then busy for 82% of the time, and 30 million take 4.8 s. | On a disk whose usual write takes under 1.3 ms, an append shares a write of up to 2 ms more while there is a backlog. |

## Other options

| Option | Why |
|---|---|
| Allocate the next segment ahead | It spares tmpfs the allocation of pages, and by reasoning gains little on a device. It takes a segment's room that the store does not count. Both runs with it stalled local delivery for 0.7 to 1.0 s. |
| Open and use eight connections at once | A node stored 58 to 84 MB in the second half second with it, and about 100 in 800's runs without. |
| A first window of 32 MiB | With the above, it stored 119 MB in the second half second, and 440 to 510 in the third against 325 to 410. That is about 0.15 s. Nothing shows that a link can take it, and on a thin one it would queue for a minute. |
| Reads of 12 MiB | One stream between two lone nodes moved 590 and 780 MB/s without it, and 700 with it. The lab's eight connections carry 850 at most. |
| Spread a link once it sends 100 MB/s, for `hot-shard`'s first second | The lab's connections have a fixed window and no slow start. On a real path, the spare ones are cold, and would hold the stream up for several round trips. So it would gain in the lab alone. |
| Hold admissions for a reader that is behind | Promise 9 lets that reader fall behind. A hold would slow every other reader, and needs a new report from each replica. |
| A higher floor for the pacer, for [790](790-the-full-load-on-unequal-machines.md)'s hot stream | The room that those nodes were known to have gives a floor of about 39 MB/s, and the stream had 55. On four starved cores, the pacer cut to 8 to 40 MB/s with a light live load, so it probably takes a wait for a core for a queue. Only separate machines can judge a change. |

## What stands in the way

- **The start costs a second.** The first records come at 0.5 s, and one connection carries them until about 0.95 s.
- **The log** takes 1.1 to 1.25 GB/s, and 5 s needs 1.3.
- **The machine** has 24 to 27 of its 32 hardware threads busy, the lab's proxies among them. Faster copying takes them from the hottest reader.
- **One stream has one session.** At the lab's 850 MB/s, the hottest needs 2.7 s after the start.
