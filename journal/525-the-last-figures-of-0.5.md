# The last figures of version 0.5

2027-01-08. Status: a measurement. [PERFORMANCE.md](../docs/PERFORMANCE.md) has the summary.

14e4fc8c and 0.4.0 (b9943f5b) ran in turn on one fresh 32-core AMD EPYC VM. The variants and columns are those of [journal 461](461-the-figures-of-0.5.md), but ext4 warmed up for 18 s, and `many-polls` ran for 300 s in place of 20. Every run is below, and none had a violation.

**Four of the 22 scenes meet their own targets** in `testing/scenes/pass.toml`: `hot-shard-slow-disks`, `catch-up-narrow`, `many-replays` and `stopped-reader`. This series did not judge the common bar (99% of the offered rate), nor record `overload`'s peak or whether retention overtook a reader.

- **Better than in journal 461:** `kill-at-peak`, `catch-up`, `hot-shard`'s remote delivery and `many-clients`' p99. `many-nodes` changed no head.
- **Worse, in single runs, and not traced:** `overload`, which now misses, and the p99 of ext4, `many-lanes`, `tails`, `narrow-tails`, `polls`, `paused-polls` and `stopped-reader`.
- **Flat out,** the append's p99 rose from 133 ms to about 1.5 s, and the atomic one fell from 5.3 s to 0.2–1.1.

| Run | Taken | Cores | Append | Atomic | Local | Remote | Longest | Heads changed | Largest node, MiB | Withheld | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|
| main | 1M | 9.79 | 8.3/13.76 | 31.36 | 28.8 | 151.6 | 52 | 0 | 1187 | 0.1 |  |
| main | 1M | 9.41 | 8/14.14 | 31.49 | 28.93 | 151.6 | 62 | 0 | 1199 | 0 |  |
| main | 1M | 10.70 | 9.2/16.89 | 37.89 | 35.58 | 162.8 | 70 | 0 | 1199 | 0 |  |
| main, 0.4.0 | 999.8k | 17.66 | 10/21.25 | 43.77 | 41.73 | 174.1 | 91 | 0 | 691 | 1.2 |  |
| main, 0.4.0 | 1M | 18.26 | 11/24.83 | 48.9 | 45.57 | 184.3 | 77 | 0 | 700 | 0.7 |  |
| main, 0.4.0 | 1M | 18.51 | 9.2/20.86 | 40.96 | 38.4 | 165.9 | 75 | 0 | 665 | 0.5 |  |
| One region, flat out | 2.646M | 5.26 | 40/1393 | 163.8 | 1450 |  | 2228 | 0 | 727 | 0 |  |
| One region, flat out | 2.725M | 5.08 | 40/1442 | 172 | 1491 |  | 2163 | 0 | 715 | 0 |  |
| One region, flat out | 2.234M | 5.05 | 48/1606 | 1098 | 1679 |  | 2376 | 0 | 695 | 0 |  |
| The same, 0.4.0 | 2.642M | 6.70 | 42/1933 | 155.6 | 2007 |  | 2245 | 0 | 814 | 0 |  |
| The same, 0.4.0 | 2.799M | 6.83 | 40/1786 | 144.4 | 1851 |  | 2572 | 0 | 814 | 0 |  |
| The same, 0.4.0 | 2.993M | 6.79 | 39/1466 | 142.3 | 1524 |  | 1933 | 0 | 850 | 0 |  |
| 2 million | 2.007M | 16.72 | 37/109.1 | 228.4 | 294.9 | 712.7 | 489 | 0 | 817 | 0.3 |  |
| The same, 0.4.0 | 1.95M | 20.48 | 120/1794 | 360.4 | 2556 | 3342 | 3916 | 0 | 1294 | 0.1 | Backpressure 276.5 |
| TLS | 500k | 8.21 | 7.2/10.75 | 25.34 | 23.04 | 147.5 | 43 | 0 | 682 | 0 |  |
| The same, 0.4.0 | 500.3k | 15.63 | 7.5/13.18 | 29.31 | 26.37 | 141.3 | 55 | 0 | 652 | 0.7 |  |
| ext4 | 499.3k | 6.07 | 9.8/75.78 | 159.7 | 166.9 | 514 | 237 | 0 | 933 | 0 |  |
| The same, 0.4.0 | 500.1k | 12.02 | 7.6/27.14 | 52.22 | 55.04 | 212 | 112 | 0 | 677 | 0 |  |
| 20,000 shards | 300k | 5.78 | 6.5/10.81 | 25.98 | 22.4 | 148.5 | 50 | 0 | 656 | 0 |  |
| The same, 0.4.0 | 299.9k | 13.13 | 6.2/10.75 | 22.53 | 18.94 | 127 | 35 | 0 | 654 | 0.2 |  |
| 10 KB | 20k | 6.77 | 6.2/9.983 | 22.53 | 21.5 | 139.3 | 31 | 0 | 711 | 0 |  |
| The same, 0.4.0 | 20k | 18.68 | 2.5/5.535 | 11.01 | 11.13 | 110.6 | 20 | 0 | 659 | 0.1 |  |
| Lone appends | 6 | 0.74 | 1.4/2.783 |  | 8.511 | 126.5 | 9 | 0 | 78 | 0 |  |
| The same, 0.4.0 | 6 | 0.72 | 1.3/2.463 |  | 5.567 | 96.77 | 6 | 0 | 69 | 0 |  |
| full-load | 2.256M | 20.21 | 2700/36.7k | 26.21k | 38.8k | 40.63k | 39846 | 0 | 952 | 0 | Backpressure 33.82k. Some appends failed, after 37.22k |
| trickle | 60 | 1.28 | 0.7/1.447 | 3.135 | 11.58 | 137.2 | 13 | 0 | 95 | 0 |  |
| light | 30k | 3.46 | 5.4/8.191 | 22.4 | 20.09 | 140.3 | 36 | 0 | 470 | 0 |  |
| many-lanes | 1M | 15.77 | 23/119.3 | 145.4 | 136.2 | 290.8 | 178 | 0 | 802 | 0 |  |
| many-nodes | 49.99k | 5.97 | 6.2/9.471 | 24.96 | 23.93 |  | 47 | 0 | 256 | 0 |  |
| many-clients | 100k | 3.39 | 5.8/10.88 | 22.66 | 20.35 |  | 51 | 1 | 456 | 0 |  |
| hot-shard | 1.1M | 9.78 | 7.3/12.61 | 31.49 | 29.05 | 227.3 | 77 | 3 | 803 | 0 | Hot 13.82, others 12.54 |
| hot-shard-slow-disks | 765.6k | 2.38 | 45/112.1 | 204.8 | 299 |  | 414 | 1 | 621 | 0 | Hot 203.8, others 107.5 |
| overload | 2.264M | 5.55 | 5100/14.94k | 14.81k | 16.12k |  | 18088 | 1 | 796 | 0 | Backpressure 14.61k. At least 2.451M in the burst (a miss), then 8.703 |
| kill-at-peak | 2M | 16.79 | 19/66.05 | 169 | 197.6 | 522.2 | 365 | 10 | 1039 | 0.1 | Third worst second: append 63.23, remote 464.9 |
| catch-up | 288.3k | 6.68 | 6.2/9.599 | 23.04 | 20.86 | 20.32k | 54 | 2 | 927 | 0 | 3.687 s, flow 0.551 |
| catch-up-long | 86.56k | 2.64 | 5.2/8.063 | 22.4 | 20.22 | 62.65k | 51 | 1 | 1053 | 0 | 2.8 s, flow 0.577 |
| catch-up-narrow | 2132 | 2.75 | 5.4/16.77 | 51.97 | 50.69 | 12.98k | 231 | 1 | 733 | 0 | 6.72 s, flow 0.553 |
| tails | 45k | 5.82 | 6.5/12.1 | 29.18 | 31.87 | 156.7 | 93 | 0 | 534 | 0 | Tails 39.94 |
| narrow-tails | 299.9k | 11.60 | 11/46.34 | 120.8 | 132.1 | 323.6 | 236 | 0 | 703 | 0.9 | Tails 149.5 |
| polls | 299.9k | 11.80 | 8.4/22.14 | 63.23 | 59.65 | 198.7 | 123 | 0 | 801 | 0.2 | Polls 52.48 |
| many-polls, 300 s | 300k | 8.55 | 7.4/15.74 | 36.09 | 33.28 | 159.7 | 76 | 0 | 978 | 0 | Polls 27.65 |
| paused-polls | 300k | 9.42 | 7.3/24.57 | 60.41 | 60.16 | 268.3 | 313 | 0 | 998 | 0 | Polls 1573, and 41.73 in the judged seconds |
| replay | 300k | 6.30 | 6.7/10.49 | 25.47 | 23.3 | 146.4 | 48 | 0 | 764 | 0 | 3.123M a second |
| many-replays | 300k | 7.11 | 6.9/10.75 | 25.98 | 23.68 | 146.4 | 43 | 0 | 790 | 0 | 1.598 s, appends beside them 12.86. Tails 18.82 |
| stopped-reader | 300k | 6.15 | 6.8/10.62 | 24.7 | 22.02 | 147.5 | 47 | 0 | 678 | 0 | Tails 36.09 |
