# The figures of version 0.5 on one machine

2027-01-08. Status: a measurement. [PERFORMANCE.md](../docs/PERFORMANCE.md) has the summary.

Each series had a fresh 32-core AMD EPYC VM. No run had a violation. Times are p99 in ms, and p50/p99 for appends. "Cores" are the servers', and "generator" is the benchmark's own cores.
"Withheld" is the cores that the host kept back, where that was 1 or more. "Overtaken" means that retention passed a tail, so the rest of its entries went unchecked. Time allowed two rounds of the scenes, and not three.

## The causes of the misses

- **`full-load` and `kill-at-peak` fill the machine.** Servers and generator take 25 to 29 cores. In the first `kill-at-peak`, p99 was 100 to 200 ms before the kill. Its longest wait was 0.5 s on the one host where the servers needed only 17 cores.
- **A withheld core or two multiplies the tail by three or four,** in every version. In `paused-polls` the readers then had not caught up by the end. That was not traced.
- **Latency has a floor of 5 to 8 ms at the median** once the interval batches, against 0.7 in `trickle`. That probably explains 10 KB entries and 20,000 shards being slower than in 0.4.0, on half the CPU or less.
- **Cost still follows lanes:** 64 take 16.6 cores, and 16 take 10.
- **`hot-shard` misses remote delivery only in its first two seconds,** in the run whose seconds were kept.
- Not traced: the idle cost, the lone append's p99 (of 90 appends), the atomic p99 of 5 s when flat out, and six changes of head in both runs of `many-nodes`.

## First series: fbaffb34

| Run | Taken | Cores | Generator | Append | Atomic | Local | Remote | Longest | Heads changed | Also |
|---|---|---|---|---|---|---|---|---|---|---|
| main, 600 s | 1M | 9.94 | 4.6 | 7.8/28.7 | 75.8 | 75.8 | 285 | 342 | 0 |  |
| full-load | 1.93M | 21.2 | 6.9 | 7,242/39k | 42k | 41k | 43k | 48k | 0 | Overtaken. 487 refused, 4,263 unknown. Disks grew to 32 GiB. |
| kill-at-peak | 1.88M | 19.8 | 9.2 | 121/9,110 | 10.6k | 6,750 | 11.3k | 15.3k | 6 | Overtaken |
| overload | 2.26M | 5.35 | 4.5 | 2,998/12k | 16k | 13k |  | 17k | 0 | At least 3.37M in the burst, p99 9.0 after. Overtaken |
| hot-shard | 1.1M | 11.2 | 5.3 | 7.3/15 | 38.9 | 41.7 | 369 | 126 | 3 | Hot 17 |

In the ten minutes, the nine disks stayed at 12.8 GiB. The nodes' memory together rose to 15.8 GiB in under four minutes, and then fell to 14.5. The largest peaked at 2,144 MiB, twice what short runs show.
The worst second's append p99 was 120 ms at the start, and under 17 after the fourth minute.

## Second series: two candidates

These were in turn, and most measured 5 s. `data` is 16087e18, `readers` is b2a579ec, and the rest are fbaffb34. Journal 450 has this series' synchronous callers.

| Run | Taken | Cores | Generator | Append | Atomic | Local | Remote | Longest | Heads changed | Also |
|---|---|---|---|---|---|---|---|---|---|---|
| main | 1M | 9.75, 9.69, 9.67 | 4.3 | 7.4/13.9, 13.4, 13.9 | 32 | 31 | 161 | 60 | 0 |  |
| main, data | 1M | 9.93, 10.4, 9.96 | 4.4 | 7.9/12.3, 13.1, 12.4 | 31 | 28 | 152 | 55 | 0 |  |
| main, readers | 1M | 9.73 | 4.3 | 7.4/13.8 | 32.6 | 31.2 | 160 | 55 | 0 |  |
| light | 30k | 3.57, 3.74 | 1.4 | 5.2/8.8, 9.9 | 22 | 20 | 140 | 31 | 0 |  |
| light, data | 30k | 3.51, 3.70 | 1.4 | 5.5/8.1, 8.1 | 22 | 20 | 140 | 30 | 0 |  |
| trickle | 60 | 1.36 | 0.2 | 0.75/1.3 | 2.5 | 8.5 | 136 | 10 | 0 |  |
| trickle, data | 60 | 1.39 | 0.2 | 0.77/1.5 | 2.4 | 8.6 | 136 | 10 | 0 |  |
| many-clients | 100k | 3.41 | 4.2 | 7.0/13.5 | 23.4 | 22.1 |  | 44 | 0 |  |
| many-clients, data | 100k | 3.28 | 4.0 | 6.8/13.4 | 23.2 | 21.6 |  | 48 | 0 |  |
| catch-up | 288k | 6.46 | 2.2 | 5.8/9.3 | 23.3 | 21.6 |  | 5,341 | 2 | 9.1 s |
| catch-up, readers | 288k | 6.42 | 2.1 | 5.7/9.2 | 23.2 | 20.9 |  | 144 | 2 | 5.5 s |
| polls | 300k | 10.4 | 5.3 | 6.9/13.2 | 33.8 | 32 | 161 | 60 | 0 | Polls 22.7 |
| polls, readers | 300k | 10.2 | 5.3 | 6.7/12.8 | 30.8 | 29.6 | 157 | 57 | 0 | Polls 20.2 |
| tails | 45k | 5.34 | 4.4 | 5.8/11.7 | 28.4 | 32.4 | 157 | 96 | 0 | Tails 41.2 |
| tails, readers | 45k | 5.11 | 4.0 | 5.7/11.3 | 26.4 | 30.2 | 154 | 101 | 0 | Tails 43.5 |
| hot-shard, readers | 1.1M | 10.2 | 4.9 | 6.8/13.8 | 36.1 | 34 | 586 | 142 | 3 | Hot 14.9 |
| paused-polls, readers | 300k | 10.3 | 3.7 | 6.8/26.1 | 76.3 | 74.8 | 246 | 227 | 0 | Polls 40.5 |
| stopped-reader, readers | 300k | 6.13 | 3.3 | 6.1/11.6 | 25.6 | 23.3 | 148 | 47 | 0 | Tails 27 |
| many-replays, readers | 300k | 6.98 | 3.3 | 6.1/11.3 | 26 | 24.6 | 150 | 50 | 0 | 1.51 s |
| replay, readers | 300k | 6.54 | 2.5 | 6.1/11.5 | 26.8 | 25.6 | 152 | 59 | 0 | 3.45M a second |

## Third series: b9ceac9d, which has the release's timing

`main` measured 15 s. The variants from TLS on warmed up for 6 s and measured 6, but the lone appends took 15. 0.4.0 is b9943f5b. 0.1.0 is b51cae68, which has no ramp and retains 1 GiB for each node.

| Run | Taken | Cores | Generator | Append | Atomic | Local | Remote | Longest | Heads changed | Also |
|---|---|---|---|---|---|---|---|---|---|---|
| main | 999k | 10.6 | 5.0 | 11.9/58.4 | 134 | 132 | 406 | 223 | 0 | Withheld 3.3 |
| main, 0.4.0 | 999k | 15.4 | 5.2 | 14.7/85.5 | 195 | 209 | 524 | 354 | 0 | Withheld 4.7 |
| main, 0.1.0 | 1M | 15.6 | 5.1 | 17.7/159 | 226 | 279 | 541 | 436 | 0 | Withheld 4.8 |
| main | 1M | 10.2 | 4.8 | 8.3/14.7 | 34.6 | 32.3 | 157 | 60 | 0 |  |
| main, 0.4.0 | 1M | 18.1 | 5.6 | 8.8/18.7 | 37.6 | 35.3 | 161 | 64 | 0 |  |
| main, 0.1.0 | 1M | 18.3 | 5.7 | 10.4/24.3 | 41 | 44.5 | 171 | 74 | 0 |  |
| main | 1M | 9.77 | 4.5 | 8.0/14.5 | 33.8 | 30.8 | 154 | 58 | 0 | Largest node 1,161 MiB |
| main, 0.4.0 | 1M | 18.3 | 5.7 | 7.6/30.3 | 48.4 | 43 | 171 | 104 | 0 | 663 MiB |
| main, 0.1.0 | 1M | 18.9 | 5.8 | 8.2/19.1 | 32.6 | 35.1 | 154 | 60 | 0 | 501 MiB |
| trickle | 60 | 1.34 | 0.1 | 0.69/1.37 | 3.1 | 9.5 | 135 | 12 | 0 |  |
| light | 30k | 3.48 | 1.3 | 5.4/8.1 | 22.4 | 20.2 | 139 | 39 | 0 |  |
| many-lanes | 1M | 16.7 | 5.8 | 20/34.8 | 79.9 | 74.2 | 245 | 126 | 0 |  |
| many-nodes | 50k | 6.03 | 0.7 | 6.0/9.1 | 24.3 | 22.5 |  | 45 | 6 |  |
| many-clients | 100k | 3.23 | 3.9 | 6.8/13.4 | 23.7 | 22.3 |  | 49 | 1 |  |
| hot-shard | 1.1M | 10.6 | 5.0 | 7.5/13.8 | 35.8 | 36.6 | 399 | 94 | 3 | Hot 14.8 |
| hot-shard-slow-disks | 766k | 2.18 | 1.7 | 45/112 | 213 | 313 |  | 459 | 1 |  |
| full-load | 2.27M | 20.1 | 7.1 | 2,736/35k | 43k | 38k | 39k | 45k | 0 | Overtaken |
| overload | 2.26M | 5.31 | 4.4 | 2,982/12k | 16k | 13k |  | 17k | 0 | At least 3.41M, then 8.8. Overtaken |
| kill-at-peak | 1.99M | 18.6 | 9.3 | 67/1,122 | 4,489 | 2,490 | 3,293 | 9,241 | 8 | Overtaken |
| catch-up | 288k | 6.36 | 2.0 | 5.9/9.2 | 22.5 | 20.4 |  | 229 | 2 | 5.19 s, flow 0.53 |
| catch-up-long | 86.6k | 2.82 | 0.8 | 5.3/8.4 | 22.8 | 20.4 |  | 44 | 1 | 3.37 s, flow 0.85 |
| catch-up-narrow | 2,132 | 2.86 | 1.9 | 5.5/17.4 | 55.8 | 64.8 |  | 389 | 1 | 6.70 s, flow 0.57 |
| tails | 45k | 5.26 | 4.0 | 6.4/11 | 26.1 | 29.8 | 151 | 83 | 0 | Tails 37.1 |
| polls | 300k | 10.8 | 5.5 | 7.4/12.7 | 33 | 30 | 154 | 64 | 0 | Polls 23.7 |
| narrow-tails | 300k | 8.32 | 6.6 | 7.5/24.6 | 66 | 68.6 | 223 | 154 | 0 | Tails 86.5 |
| many-polls | 300k | 9.55 | 4.9 | 10.4/28.7 | 78.8 | 74.2 | 234 | 165 | 0 | Polls 82.9. Withheld 2.8 |
| paused-polls | 300k | 11.3 | 3.9 | 9.2/45.8 | 129 | 126 | 336 | 303 | 0 | Polls 12,850. Withheld 1.8 |
| replay | 300k | 7.03 | 2.7 | 7.0/11.8 | 30 | 27.8 | 150 | 62 | 0 | 3.22M a second |
| many-replays | 300k | 6.44 | 3.0 | 6.6/10.5 | 25.3 | 22.7 | 146 | 48 | 0 | 1.42 s |
| stopped-reader | 300k | 6.05 | 3.2 | 6.7/10.6 | 24.8 | 21.9 | 146 | 54 | 0 | Tails 25.9 |
| TLS | 500k | 8.01 | 3.2 | 7.2/10.8 | 25.7 | 23.3 | 147 | 42 | 0 |  |
| TLS, 0.4.0 | 500k | 15.3 | 4.2 | 7.5/13.3 | 30.7 | 27.1 | 147 | 58 | 0 | Withheld 1.2 |
| ext4 | 500k | 7.19 | 3.0 | 9.1/14.8 | 38.1 | 36.4 | 174 | 61 | 0 |  |
| ext4, 0.4.0 | 500k | 11.5 | 3.6 | 9.6/18 | 42.5 | 39.9 | 171 | 65 | 0 |  |
| One region, flat out | 2.23M | 5.03 | 4.2 | 33/133 | 5,341 | 606 |  | 6,390 | 0 | A window of 400,000, on six threads |
| The same, 0.4.0 | 3.26M | 7.06 | 4.9 | 37/1,303 | 130 | 1,368 |  | 1,794 | 0 |  |
| 20,000 shards | 300k | 6.09 | 2.4 | 6.6/13.5 | 29.2 | 25.5 | 153 | 51 | 0 |  |
| The same, 0.4.0 | 300k | 12 | 3.0 | 5.5/9.6 | 20.6 | 17.3 | 124 | 37 | 0 |  |
| Five regions | 300k | 11.1 | 3.9 | 6.3/10.4 | 25.2 | 21.6 | 147 | 44 | 0 |  |
| The same, 0.4.0 | 300k | 21 | 4.9 | 7.1/14.4 | 34.8 | 29.8 | 147 | 61 | 0 |  |
| 10 KB | 20k | 7.08 | 2.1 | 6.6/10.2 | 23.3 | 21.9 | 140 | 36 | 0 |  |
| 10 KB, 0.4.0 | 20k | 18.7 | 4.0 | 2.5/5.4 | 11.8 | 10.9 | 111 | 17 | 0 |  |
| 1 MB | 200 | 6.08 | 1.4 | 4.3/7.7 | 14.4 | 19.2 | 138 | 25 | 0 |  |
| 1 MB, 0.4.0 | 200 | 7.52 | 1.4 | 4.9/8.6 | 16.8 | 14.7 | 213 | 25 | 0 |  |
| Lone appends | 6 | 0.69 | 0.1 | 1.18/4.16 |  | 7.5 | 124 | 7 | 0 |  |
| The same, 0.4.0 | 6 | 0.69 | 0.1 | 1.12/1.84 |  | 5.1 | 97 | 5 | 0 |  |

## Fourth series: b9ceac9d again

| Run | Taken | Cores | Generator | Append | Atomic | Local | Remote | Longest | Heads changed | Also |
|---|---|---|---|---|---|---|---|---|---|---|
| trickle | 60 | 1.54 | 0.2 | 0.92/2.43 | 3.3 | 11.5 | 137 | 14 | 0 |  |
| light | 30k | 3.85 | 1.4 | 5.5/8.5 | 22.5 | 20.4 | 140 | 43 | 0 |  |
| many-lanes | 1M | 16.6 | 5.8 | 24/49.2 | 114 | 110 | 348 | 193 | 0 | Withheld 1.1 |
| many-nodes | 50k | 6.24 | 0.7 | 6.1/9.4 | 25 | 23.2 |  | 44 | 6 |  |
| many-clients | 100k | 3.29 | 4.1 | 6.9/13.8 | 25.3 | 23 |  | 57 | 1 |  |
| hot-shard | 1.1M | 10.6 | 5.0 | 7.8/14.4 | 36.1 | 34.6 | 446 | 157 | 3 | Hot 15.6 |
| hot-shard-slow-disks | 766k | 2.2 | 1.8 | 45/116 | 210 | 272 |  | 387 | 1 |  |
| overload | 2.26M | 5.31 | 4.5 | 2,818/12k | 16k | 13k |  | 17k | 0 | At least 3.48M, then 8.7. Overtaken |
| kill-at-peak | 2M | 16.8 | 8.5 | 17.2/53.2 | 151 | 170 | 532 | 475 | 10 |  |
| catch-up | 288k | 6.3 | 2.1 | 6.1/9.3 | 22.8 | 20.6 |  | 204 | 2 | 4.16 s, flow 0.61 |
| catch-up-long | 86.6k | 2.43 | 0.7 | 5.1/7.9 | 22.4 | 20.1 |  | 33 | 1 | 2.92 s, flow 0.55 |
| catch-up-narrow | 2,132 | 2.53 | 1.7 | 5.1/16.8 | 53 | 74.8 |  | 414 | 1 | 6.78 s, flow 0.52 |
| tails | 45k | 5.04 | 4.0 | 6.3/10.5 | 26.1 | 25.7 | 150 | 70 | 0 | Tails 35.1 |
| polls | 300k | 10.4 | 5.3 | 7.3/13.6 | 36.9 | 33.8 | 159 | 67 | 0 | Polls 26.0 |
| narrow-tails | 300k | 8.11 | 6.5 | 7.4/22 | 56.1 | 60.4 | 208 | 129 | 0 | Tails 62.5 |
| many-polls | 300k | 8.46 | 4.4 | 7.3/16.8 | 38.7 | 35.8 | 163 | 73 | 0 | Polls 32 |
| paused-polls | 300k | 10.2 | 3.6 | 7.3/25.7 | 73.7 | 69.6 | 232 | 256 | 0 | Polls 37.1 |
| replay | 300k | 5.99 | 2.4 | 6.5/10.6 | 25.9 | 24.1 | 147 | 56 | 0 | 4.05M a second |
| many-replays | 300k | 6.31 | 3.0 | 6.5/10.2 | 24.3 | 21.9 | 145 | 47 | 0 | 1.39 s |
| stopped-reader | 300k | 5.61 | 3.1 | 6.5/10.5 | 25 | 22.1 | 147 | 51 | 0 | Tails 25.0 |
| full-load at 2 million, 10 s | 1.99M | 17.2 | 9.5 | 34/98.8 | 264 | 305 | 795 | 729 | 0 |  |

## Kafka

These settings were tried first, once each for 5 s. Four fetchers stayed, for their latency. One fetcher saves CPU, and Sennit still uses under half of that. A Kafka that syncs got large batches at every rate.
This tuning was brief, and 15 s may be a short warm-up for Java.

| Offered | Settings | Append | Cores |
|---|---|---|---|
| 10,000 | One fetcher, no linger | 19.6/29.1 | 8.0 |
| 10,000 | One fetcher | 7.2/12.7 | 7.1 |
| 100,000 | One fetcher | 81/112 | 8.7 |
| 1,000,000 | One fetcher | 62/118 | 7.9 |
| 1,000,000 | Four fetchers, and heaps of 6 GiB | 32/56 | 17.0 |
| 100,000 | fsync, 16 fetchers, 32 I/O threads, 16 producers with default batches | Took 69,000 | 10.3 |

The comparison had heaps of 4 GiB, on other hosts. Its p99 at 1 million was twice that trial's, and we did not find whether the heap, the host or the longer window did that.
Sennit was 9ed91bcd from 100,000 to 1 million. For the other two rates and `brokers.py`, it also had c2299d10's changes to the client and the pacer.

| Offered | System | Taken | Append | Cores |
|---|---|---|---|---|
| 10,000 | Kafka | 10,006 | 5.9/10.9 | 9.6 |
| 10,000 | Kafka | 10,007 | 5.6/10.3 | 8.7 |
| 10,000 | Kafka | 10,005 | 5.7/10.7 | 9.1 |
| 10,000 | Kafka, fsync | 9,969 | 350.7/556.0 | 4.0 |
| 10,000 | Kafka, fsync | 9,951 | 332.8/508.7 | 3.8 |
| 10,000 | Kafka, fsync | 9,989 | 298.0/448.8 | 4.4 |
| 10,000 | Sennit | 10,000 | 5.9/8.8 | 0.9 |
| 10,000 | Sennit | 10,000 | 6.1/9.9 | 1.1 |
| 10,000 | Sennit | 10,000 | 6.1/9.9 | 1.1 |
| 100,000 | Kafka | 100,062 | 10.2/32.1 | 18.4 |
| 100,000 | Kafka | 100,116 | 8.2/25.7 | 18.3 |
| 100,000 | Kafka | 100,235 | 17.5/40.7 | 17.6 |
| 100,000 | Kafka, fsync | 97,618 | 734.7/1071.1 | 3.9 |
| 100,000 | Kafka, fsync | 99,574 | 799.2/1116.2 | 3.0 |
| 100,000 | Kafka, fsync | 99,221 | 744.5/1056.8 | 3.2 |
| 100,000 | Sennit | 99,997 | 6.8/12.5 | 1.3 |
| 100,000 | Sennit | 100,000 | 6.5/12.2 | 1.3 |
| 100,000 | Sennit | 99,985 | 7.4/13.3 | 1.5 |
| 500,000 | Kafka | 500,154 | 26.3/78.2 | 17.1 |
| 500,000 | Kafka | 500,066 | 26.5/97.7 | 16.4 |
| 500,000 | Kafka | 500,279 | 25.8/86.7 | 16.9 |
| 500,000 | Kafka, fsync | 429,656 | 1142.8/13582.3 | 3.3 |
| 500,000 | Kafka, fsync | 439,534 | 1186.8/14082.0 | 3.3 |
| 500,000 | Kafka, fsync | 454,198 | 1296.4/14565.4 | 3.5 |
| 500,000 | Sennit | 499,770 | 11.8/54.5 | 2.2 |
| 500,000 | Sennit | 499,864 | 9.5/19.7 | 2.1 |
| 500,000 | Sennit | 500,428 | 10.5/23.0 | 2.1 |
| 1,000,000 | Kafka | 1,001,871 | 31.5/95.0 | 16.3 |
| 1,000,000 | Kafka | 1,001,577 | 32.5/106.6 | 16.2 |
| 1,000,000 | Kafka | 1,002,115 | 37.3/117.4 | 15.3 |
| 1,000,000 | Sennit | 999,142 | 9.0/18.4 | 2.7 |
| 1,000,000 | Sennit | 999,972 | 9.0/16.3 | 2.8 |
| 1,000,000 | Sennit | 999,968 | 9.4/17.3 | 2.9 |
| 2,000,000 | Kafka | 1,974,644 | 82.2/271.6 | 14.2 |
| 2,000,000 | Kafka | 1,962,042 | 116.2/591.4 | 12.6 |
| 2,000,000 | Kafka | 1,789,070 | 99.2/2601.0 | 11.9 |
| 2,000,000 | Sennit | 1,999,498 | 16.5/38.4 | 4.3 |
| 2,000,000 | Sennit | 1,999,230 | 17.3/42.2 | 4.5 |
| 2,000,000 | Sennit | 1,995,298 | 18.6/43.8 | 4.4 |

`brokers.py --scenes default --warm-up 10 --seconds 8` ran twice. Sennit's rate for each core is below the 230,000 of earlier, shorter runs, which left out most of its compression.

| System | Taken | For each core | Append | Replayed | For each core |
|---|---|---|---|---|---|
| Sennit | 400,089 | 154,480 | 8/13 | 2.02M | 498k |
| Kafka | 400,005 | 78,794 | 3/11 | 2.46M | 5.29M |
| Kafka, fsync | 121,406 | 46,384 |  |  |  |
| Sennit | 400,019 | 146,621 | 8/13 | 1.89M | 464k |
| Kafka | 400,013 | 79,531 | 3/10 | 2.49M | 5.18M |
| Kafka, fsync | 107,823 | 39,736 |  |  |  |

On that machine, `testing/open_bugs/bug_384.py` left others 228 of 304 appends beside polls, 250 beside reads, 253 beside awaited reads and 282 beside subscriptions. No lane moved.
