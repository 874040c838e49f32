# What limits a catch-up

2027-01-08. Status: [the reader's part](#a-tail-that-is-behind) is in use, and the pacer is not. That is commit 1b44c1b0, which still has its switches and tracing.

## The problem

`catch-up` took 6.2 s, with a local stall of 2.4 s. BUG-395, 1122, 2040 and 2042 were open.

## The trace

These are single runs of that commit on a quiet 32-core machine. None had a violation.

| Scene | Copied, from the first records | Read | Longest local wait |
|---|--:|--:|--:|
| `catch-up`, on a host that was short of CPU | 5.0 s | 6.4 s | 0.8 s |
| With a target of 4 ms | 3.6 s | 8.1 s | 4.3 s |
| With no pacer | 3.3 s | 10.0 s | 6.0 s |
| With no pacer, larger windows, and admissions 16 ms apart | 2.9 s | 9.4 s | 6.1 s |
| `catch-up-long` | 2.6 s | 3.8 s | 0.65 s |
| `catch-up-narrow` | 6.3 s | 6.9 s | 0.2 s |

**The stall is a reader that has fallen behind.** Each then gets about 100 MB/s while the processors are idle, so faster copying made it worse. A reader that is held up for 6 s shows the same on one busy machine, at a steady 300,000 entries a second.
The likely cause is that a tail gets one page of 512 KiB for each of its connection's turns, however far behind it is. That is from reading `await_page`.

The pacer was not the limit there. A node stored 600 to 750 MB/s at most, while records waited in memory.

## The pacer

`pacing.rs` gave these shares of the spare bandwidth, over two to four seeds.

| Design | No jitter | 5 ms | Rise of append p99, with no jitter |
|---|--:|--:|--:|
| [290](290-a-backlog-starts-at-full-speed.md) | 0.77 to 0.83 | 0.61 to 0.94 | 2.3 |
| No pacer | 0.95 | | 2.5 |
| A fixed, right rate, and messages of 16 kB | 0.81 | | 1.6 |
| Begin at 128 MiB/s, and learn jitter only well below the peak | 0.54 to 0.76 | 0.64 to 0.84 | 2.0 to 2.2 |
| Take the least delay of all peers, and let the receiver pace the ring too | 0.83 | 0.78 to 0.91 | 2.3 to 2.4 |
| And a target of 1 ms with low margins for jitter, less the foreground's bytes | 0.63 to 0.81 | 0.28 | 1.6 to 1.8 |
| And twice the margins, keeping the highest limit: that commit | 0.75 to 0.86 | 0.90 | 2.0 to 2.2 |
| And messages of 16 kB | 0.79 to 0.84 | 0.83 to 0.91 | 1.9 to 2.0 |

BUG-2042's two model tests passed with the sixth row. With that commit, append p90 beside replays was 20 to 55 ms against a limit of 20, since a limit that is too high falls by only 3% in 100 ms. Five of BUG-395's 32 seeds took over 300 ms.

- A full card of 50 MB/s shows a queue of only 2 to 4 ms, which is hard to tell from jitter.
- A region with no appends has no readings before a heal. It takes the first jitter for a queue, and cuts its sending to 3 MB/s. The receiver's window then began again several times, probably because it took the path for slow.
- Without the rule for thin links, BUG-395's stalls were 335 to 645 ms. So that rule cannot simply go.
- Probing after the first window, and sizing the new session by the probe, took BUG-1122 from 1.9 s to 1.1 to 1.3.
- To raise a window whenever its feeds seem level, for BUG-2182, broke two scripts of thin links. Records can probably come before their source's status.

## A tail that is behind

Such a tail now gets its next page at once. Each row ran on a quiet 32-core machine of its own, so they cannot be compared closely. None had a violation.

| Code | `catch-up`: seconds, and longest local wait | `hot-shard`: local delivery p99, and server cores |
|---|--:|--:|
| Before | 9.2, 5.7 s | 338 ms, 10.0 |
| Any tail that is behind, with [390](390-readers-share-work-and-drop-out-by-shard.md)'s changes (a6b81532) | 4.0, 0.07 s | 30 ms, 9.8 |
| **Only one whose page filled a write of 128 KiB, without those** | 7.9, 4.7 s; 7.4, 3.3 s; 7.9, 4.8 s | 53 ms, 12.9 |

The last was chosen, since 390's changes failed two scripts. Its `catch-up-long` took 3.5 s, with a wait of 0.48 s. So the hot shard's readers are mended, and `catch-up` is not.
Three things differ between the last two rows: the threshold, 390's changes, and a machine that was about 30% slower. [445](445-why-the-readers-changes-failed-two-scripts.md) traced the failures, and the second is now in use.
