# 701: The kernel's queue follows a connection's rate

2027-01-10. Status: in use. Code: [`transport/src/send_queue.rs`](../crates/transport/src/send_queue.rs).

## The problem

Every socket had a `TCP_NOTSENT_LOWAT` of 128 KiB, so that a slow connection does not queue what another could carry. At full load a record is about 270 KB, and a tail's update about 1 MB.
A socket may then take them in pieces, and each piece waits for the sending thread to come round again. That is reasoning: short writes were not counted.

## The options

A fixed 4 MiB was timed against 128 KiB, in single runs of 4 or 5 s with three lanes on tmpfs. Each row is one VM. The last three had [sends with no copy](700-sends-with-no-copy.md).

| | 128 KiB: cores | Append p99, ms | 4 MiB: cores | Append p99, ms |
|---|--:|--:|--:|--:|
| 2.5 million a second | 13.2, under `perf` | 17.8 | 13.1 | 14.7 |
| 3 million | 13.6, under `perf` | 22.7 | 13.0 | 19.6 |
| 3 million | 13.9 | 26.0 | 13.6 | 19.6 |
| The same VM, with about two cores withheld | 15.0 | Fell behind | 13.7 | 33 |

| Option | Verdict |
|---|---|
| 4 MiB everywhere | A connection that is capped at 2 MB/s would queue two seconds before striping could help, and a receipt would wait behind them. |
| 4 MiB on short paths | A capped connection can be short, or end at a proxy. |
| **16 ms of what the connection has lately taken,** from 128 KiB to 4 MiB, on paths under 1 ms | In use. Nothing changes below 8 MB/s, on long paths, or for a stream's added connections. |

## What it costs

A connection that was fast and then slows keeps its limit until its next sample, so it can queue up to 4 MiB once.
