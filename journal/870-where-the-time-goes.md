# 870: Where the time goes

2027-01-10. Status: measured. Code: b9f7600f. The sampler is `testing/scenes/where.py`.

**At 3 million appends a second the servers use 3.2 times the CPU that the bytes need, and their threads queue for cores. A catch-up takes 1.9 times its limit, with two fifths of the machine idle.**
**Beyond about 3 million, the cluster takes less than it did at 3 million, so a run that falls behind stays behind.**

One 32-core AMD EPYC VM ran nine servers, the load and the readers, with logs on tmpfs. Its host withheld under 0.1 cores, but for 0.3 at 3.5 million. No run had a violation.
So a "machine" here is a node's process. Five times a second the sampler reads each thread's running and runnable time from the scheduler, and each node's metrics. `perf` ran in separate runs.

## The table

| | `full-load`: 3 million a second for 40 s | `catch-up-full`: 30.1 million behind |
|---|---|---|
| **It took** | 14.8 server cores, or **4.9 µs an entry** | **5.73 s** |
| **The limit** | 4.6 cores, or **1.5 µs** | **3.0 s** |
| How that was counted | The profile's time in the copies and checksums that each byte needs: out of sockets 1.28 cores, into files 1.21, into sockets 0.81, checksums 0.70, regrouping 0.59. [703](703-the-figures-at-three-million.md) reached the same total from rates. | Two round trips before the first bytes, 0.3 s. Then the fullest node's 5.3 GB, at the 2.0 GB/s at which a file [grows in tmpfs](800-the-roofline-of-a-catch-up.md). The hottest reader's thread ran for 3.2 s, so it is about as tight a limit. |
| **Phases:** half, 90%, last | In ms, over all requests, with p99 before the last | In s from the heal |
| 1 | Acknowledged: 14.1, 22.5, **32.5**, 64 | A node stores its first 1%: 0.4, 0.6, 0.6 |
| 2 | Atomic, acknowledged: 37, 59, **79**, 118 | A node has stored half: 3.0, 3.2, 3.2 |
| 3 | Read in its region: 39, 60, **80**, 154 | A node has stored 99%: 5.6, 5.6, 5.6. The first had at 5.2. |
| 4 | Read in the others: 189, 231, **268**, 373 | A reader has all: 5.70, 5.73, 5.73 |
| The long tail | No node lags: an append spends 10.5 to 11.7 ms inside each of the nine | 0.03 s among readers. Each had 1% at 1.0 s, half at 3.7 s and 90% at 5.4 s. |
| Single requests, typical and slowest 1% | As above. At 1 million: 5.8 and 9.7; atomic 16 and 23; local 11 and 20; remote 131 and 144. | Local appends meanwhile: 6.8 and 27 ms. Local reads: 9.9 and 67 ms. |
| **Computing** | 7.2 cores: own code 5.5, checksums 0.7, copies 0.6, the rest of the kernel 0.4 | 2.4 cores in the far region's nodes† |
| **Sending and receiving** | 2.7 and 2.0 cores | 0.7 and 0.6† |
| **On disk** | 2.2 cores, all of it copying into tmpfs. About 1% of the log threads' sleeps were for anything but work. | 1.6 writing and 0.2 reading† |
| **Sleeping and waking** | 0.8 cores | 0.3† |
| **Waiting, and for what** | **For a CPU: 8.1 cores' worth of server threads,** and 4.2 of the load's, while 5.8 cores were idle. The busiest thread ran 73% of the time, waited for a CPU 16%, and for input 11%. | For a CPU: 2.4 cores' worth, with 12.4 idle. The bulk threads ran 56% of the time, and waited for input 40%. Uncopied entries waited for their source 84 to 100% of the time, for the disk up to 16%, and for the pacer never. |
| **Why the last were last** | Waiting for others. The best second had a p99 of 17 ms, with 8.7 threads runnable, the median 30 with 12.6, and the worst 41 with 14.8. Nothing was withheld in the worst, and nothing failed. | More work, and then waiting for others. The last nodes stored 5.0 to 5.3 GB, and the first 4.5. Readers end together, since admission follows the slowest lane. |

† From a run with `perf`, which took 7.83 s. Its first half was as fast, and then all four nodes slowed at once. We did not find why.

The load and the readers take another 10.8 cores, so `full-load` fills 82% of the machine.

| Threads at 3 million | Count | Cores running | Of which in the kernel | Cores' worth waiting for a CPU |
|---|--:|--:|--:|--:|
| `data`: replication, clients, and the engine until it moves | 9 | 5.25 | 1.93 | 1.85 |
| `bulk`: copies between regions | 9 | 3.51 | 2.26 | 1.86 |
| `disk-log` | 18 | 2.20 | 1.75 | 1.69 |
| `engine` | 8 | 2.02 | 0.18 | 1.03 |
| `clients` | 20 | 1.19 | 1.01 | 1.07 |
| `control` and `disk-background` | 18 | 0.49 | 0.19 | 0.62 |

An append spends 11 ms inside its head at 3 million, and 2.7 ms at 1 million. Heads gather for 4 ms at both rates. The oldest entry whose epoch is open is 34 ms old, against 12.5.
Even at 1 million, with 21.6 cores idle, 4.5 threads are waiting for a CPU. By inference that is the time to wake an idle virtual core.
Sennit's own code is flat: allocating takes 0.38 cores, decoding 0.22, and nothing else over 0.16.

## Past the limit

| Offered | Taken | Server cores | Engines on their own threads | The busiest `data` thread, running + waiting | Disk readers | Background | Checksums |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3 million | 3.00 | 14.8 | 8 of 9 | 73 + 16% | 0 | 0.24 | 0.72 |
| 3.5 million | **2.77** | 17.0 | **0** | 70 + 27% | 1.31 | 1.06 | |
| 4 million | **2.75** | 16.6 | **3, briefly** | 69 + 26% | 1.03 | 1.10 | 1.23 |

Nothing failed over, and only waits grew. But each entry costs a quarter more once the cluster is behind, so **the third run at 3 million fell behind for good, on a quiet host:** it took 2.80 million, with a p99 of 23 s.

What breaks first is the `data` thread. It was full, but the engine leaves it only when it *runs* 80% of the time, which a busy machine never allows. And the log is read back and checked again, by inference because shipping and readers have fallen out of the cache.

## What was changed

The engine now also counts its thread's waits for a CPU. These runs were in turn, on a host that withheld the cores in brackets.

| Offered | Taken before | Taken now |
|---|---|---|
| 3.5 million | 2.98 (1.1), 2.53 (4.2) | 3.03 (1.1), 3.08 (2.6) |
| 3 million, with other trial switches | 2.36 (4.1) | 2.68 (4.5) |

That is 2 to 14% more under overload, from few and noisy runs. No test covers it, since it takes a busy machine to show.

**What lost** was counting those waits for the clients' threads too. Clients spread over 45 threads, and a healthy 3 million took 15.7 cores against 14.8. At 3.5 million, with striping off as well, it took 3.30 million.

The bare control, with two generators in each region, did not keep up with 3 million here, so it gave no limit.

## Repeating it

```sh
testing/scenes/where.py full-load
testing/scenes/where.py full-load --duration 12 --profile 17 22
testing/scenes/where.py full-load --duration 10 --rate 3500000
testing/scenes/where.py catch-up-full
```
