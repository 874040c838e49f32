# 871: The figures of 0.7.0

2027-01-10. Status: measured. Code: db616986, and for the second VM the same with a change to a group's first join. [PERFORMANCE.md](../docs/PERFORMANCE.md) has each scene's figures.

**At 1 million a second, 0.7.0 takes 54% of 0.6.0's CPU and 39% of the first version's. Ten of 32 scenes pass. `full-load` fell behind in all three of its full runs, and a real disk misses its target by far.**

Two 32-core VMs ran these. The first ran every scene on tmpfs, and the second the rest. *Withheld* is the cores that the host took on average. Times are in ms. No run had a violation.

## Beside earlier versions

`main`, in turn. The older two measured 15 s in place of 30. 0.1.0 has no ramp, and retains 1 GiB for each node.

| | Cores | Append p50 | Append p99 | Remote p99 | Withheld |
|---|---|---|---|---|---|
| 0.7.0 | 6.3, 7.0, 7.1 | 5.7, 6.2, 6.3 | 10.8, 9.9, 10.2 | 146, 146, 146 | 1.0, 0, 0 |
| 0.6.0 (ab601915) | 10.7, 12.9, 13.2 | 9.3, 10.8, 10.8 | 33, 20, 20 | 264, 195, 179 | 0.9, 1.1, 0 |
| 0.1.0 (b51cae68) | 16.7, 18.2, 18.3 | 12, 11, 14 | 90, 28, 40 | 369, 189, 216 | 5.4, 0.7, 0.6 |

The same on ext4 with TLS, at 500,000 a second for 10 s, with nothing withheld. 0.1.0 was not run there.

| | Taken | Cores | Append p50 | Append p99 |
|---|---|---|---|---|
| 0.7.0 | 500k, 459k, 319k | 6.6, 6.4, 3.2 | 9, 9, 2,212 | 1,130, 1,425, 7,242 |
| 0.6.0 | 322k, 300k, 433k | 3.7, 3.7, 7.0 | 1,614, 1,876, 11 | 9,699, 6,652, 3,015 |

That load writes 1 GB/s. Both versions sank to about 650 MB/s with idle cores, so we infer that the disk was the limit. It says little about the code, and the rate should have been lower.
At 461,000 of JSON for 100 s, the worst second of each ten had a p99 of 176, 177, 161, 672, 202, 224, 193, 11, 154 and 152. That was not traced.

## `full-load`

| | Taken | Cores | Append p50 | Append p99 | Withheld |
|---|---|---|---|---|---|
| The whole scene, first VM | 2.87, 2.89, 2.95M | 15.9, 16.9, 16.8 | 905, 346, 89 | 6,717, 4,030, 3,260 | 1.4, 0.1, 0.3 |
| For 15 s, second VM | All, three times | 15.2, 15.2, 15.6 | 19, 14, 17 | 50, 30, 36 | 0.6, 0.1, 0.1 |
| In turn with that, without [870's change](870-where-the-time-goes.md#what-was-changed) | 3.00, **2.92**, 2.99M | 14.7, 15.7, 14.9 | 14, 98, 14 | 32, 1,638, 57 | 0, 0, 0 |

We suspected that change, since 870's runs had mostly held. In turn it costs 3% of the CPU, and the only run that fell behind was without it. So it stays, on thin evidence.
`polls` passed with it and without on the second VM, with polls at 16 and 22. Its miss on the first stands too, where 2.4 cores were withheld.

`catch-up-full` took 5.43, 5.97 and 5.78 s, with longest stalls of 90, 167 and 113. At most 0.2 cores were withheld.

## Where the time goes, again

The columns and limits are counted as in [870](870-where-the-time-goes.md). These are single runs on the first VM.

| | 3 million for 15 s, with 0.4 cores withheld | 30.1 million behind, with 2.2 withheld |
|---|---|---|
| It took, and the limit | 15.6 cores, or 5.2 µs an entry. Its copies and checksums took 5.6 cores, or 1.9 µs. | 5.99 s, against 3.0 |
| Half, 90%, (p99,) last | Acknowledged 28, 49, 71, 126; local 84, 124, 162, 272; remote 311, 387, 447, 586 | Nodes had half at 3.6, 3.6, 3.6 s, and 99% at 6.0. All readers ended at 5.99. |
| Single requests | As above | Appends 8.6 and 33; local reads 13 and 75 |
| Computing; sockets; files; waking | 7.6; 4.9; 2.6; 0.8 cores | 9.4 cores in all in the far region, 2.7 of them in the log's threads |
| Waiting | For a CPU, 13.4 cores' worth of server threads, with 4.4 idle. The busiest engine ran 47% and waited 33%. | For a CPU 2.4, with 11.2 idle. Uncopied entries waited for their source 56%, and for the disk 44%. |
| Why the last were last | The best second had a p99 of 38 with 17 threads runnable, and the worst 90 with 21.5. | The fullest node stored 5.3 GB, and the emptiest 4.5. Readers wait for admission. |

Offered 3.5 million, it took 2.95, and no longer read its log back. **What stands in the way is the machine:** the load takes 11 of its 32 cores, and each thread that wakes queues for one of the rest.

## Verdicts

| Issue and line | Verdict |
|---|---|
| 68.1: `full-load` and five more | **Missed.** None of the six passes. `main` misses narrowly in each run. The other scenes were not run beside ab601915. |
| 68.2: 15 ms on a real disk | **Missed,** at 250 for 100 s. Five minutes were not run. [885](885-what-appends-wait-behind.md) has 11 at half that rate. |
| 68.3: ten minutes, and two cores taken | **Not run on this code.** No server passed 1.1 GiB in any scene. [773](773-the-long-runs.md) met the first half and missed the second. |
| 68.4: Kafka's port | **Missed:** 1.3 times Kafka's records a core, a p99 of 12 against 8, and a replay of 2.3 million against 2.7. |
| 68.5: the roofline | Met, by [703](703-the-figures-at-three-million.md), 870 and [895](895-what-stands-before-the-limit.md) |
| 69.1: the seven fleets | **Missed.** Only `surge` passes. `spikes` misses only its atomic p99. |
| 69.2: overload | Met for batching clients, at 94% of the peak. Lone clients and `medley`'s mix were **not run.** |
| 69.3: 20,000 shards, 10,000 clients | **Not run** |
| 69.4: `crowd` and `bulky` through Kafka's port | **Missed** for `crowd`, with 87% of Kafka's CPU for a record and half its p99. Neither broker was sent the 70,000 asked for. **`bulky` has no figure:** see below. |
| 69.5 and 69.6 | Not judged here |
| 70.1: one machine | **Missed.** `catch-up`, `catch-up-narrow`, both hot shards and `stragglers` pass. `catch-up-full`, `catch-up-long` and `kill-at-peak` miss by 4 to 19%. |
| 70.3: sizing | Met, by estimates |
| 75.4: these comparisons | Met, but for 0.1.0 on a disk. Kafka was compared at two rates, and not with fsync. |

`brokers.py`'s `bulky` asked for 1,200 partitions, and Kafka's tool failed against Sennit, by inference because a topic has at most 1,024. Kafka fell far behind on it. It now asks for 1,024, and has not been run so.
