# A backlog starts at full speed

2027-01-08. Status: adopted. Code: `flow/{pacer,copy_window}.rs`.

## The problem

The pacer began at 32 MiB a second, and any reading over 2 ms cut it to 80% of what happened to be in use. It learned a machine's noise only while class 4 was idle. So 1 ms of jitter made a catch-up of 2.5 GB take 109 s, not 3.5 (BUG-1121).
A prototype that was told the bandwidth took 3.0 s. We wanted that with no setting.

## What was tried

`pacing.rs` in the simulator drains 200 MB through cards of 50 MB/s, beside 2 MB/s of appends. These are its shares of the spare bandwidth over three seeds. Each row adds to the one above.

| Change | No jitter | 1 ms | 5 ms |
|---|--:|--:|--:|
| Start at full speed. Jitter is the mean fall between readings, and the target four times that. Cut from the present use, and recover as CUBIC does. One seed, and faster disks. | 0.65 | 0.63 | 0.27 |
| Jitter is the depth of dips, which a draining queue does not have | 0.59 to 0.73 | 0.32 to 0.42 | 0.29 to 0.35 |
| Cut from the peak of use, and soon forget a limit that is met only once | 0.68 to 0.73 | 0.57 to 0.66 | 0.56 to 0.72 |
| The mean fall again, times twelve. [One window for each pair](291-one-window-for-each-pair.md), with a bug that kept it small. | 0.51 to 0.60 | 0.49 to 0.77 | 0.60 to 0.66 |
| That bug mended. The limit is the mean rate while the queue stood. | 0.80 to 0.89 | 0.87 to 0.90 | 0.75 to 0.87 |

Dips failed because a reading often lasts two ticks, and differs by microseconds, so the jitter came out at 20 µs.
A sender's present use failed because it first fills socket buffers, at twice the link's speed, and the queue then stays through six cuts. With the mean, appends beside twelve replays went from a p90 of 76 ms to 15.

Append p99 rose by 1.0 to 1.5 times with jitter. **With none it rose from 10 ms to 23, which misses the aim of less than double.** The first overshoot lasts a round trip between regions, which is over 1% of so short a catch-up.

The foreground's bytes are not counted and subtracted. What class 4 delivers through a full link is already what the foreground leaves. Readers' pages are seen only through the queues that they share with appends.

## Thin links

On cards of 3 MB/s, a backlog must pause at the first late reading, and its window must hold little more than a round trip, or local delivery takes 300 to 500 ms (BUG-395).
But that rule on every link cut the share under 5 ms of jitter to 0.46 to 0.54. So it applies only where the first burst after a heal came at under 6 MB/s.

## Admissions

A backlog is admitted about 16 MiB at a time. Lanes report the size of their backlog's epochs as a power of two, so no more messages are sent. A part is at least a sixteenth of the epochs that are ready, since epochs can leap by thousands.

## The disk

A node stored 2 MiB of copies for each fsync, and slow fsyncs also braked the network's pacers. Now one window owns that signal, and is scaled until a write with copies takes 1.5 times the usual, and 2 ms more.
On disks of 50 MB/s, a first window of 2 MiB raised append p99 by 2.7 to 4.3 times, and one of 256 KiB by 1.3 to 2.5. Long writes of copies also raised the usual time, which fed on itself. With that learned only outside a catch-up it rose by 1.2 to 2.2, and with a floor of 160 KiB, not 128, by 1.1 to 1.4. That last step may be chance. The backlog takes 54% of the disk.
