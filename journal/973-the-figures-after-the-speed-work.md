# 973: The figures after the speed work

2027-01-10. Status: measured. Code: a627e37e before, with only the workload's `first_region_dir` added, and 7a31447b after, with the new scene.

**`main` and `full-load` are no worse. `kill-at-peak` takes about 5% more CPU, `catch-up-full` 2 to 7% longer, and `guards` 5 to 20% more CPU, each in all three pairs.** None of those was traced to a commit.
Atomic appends are 1 to 5 ms quicker in the fleets, and `spikes` now meets its targets.

One 32-core VM ran both in turn, three times each, on seeds 9721 to 9723. Both builds had 16 codegen units in place of 4. No run had a violation. The host withheld at most 0.3 cores, but for 2.2 in the first `medley` before.
**Every scene was shortened,** to the seconds in brackets. Several fleets then stop before their peak, so their figures compare only with each other. Times are p99 in ms, and rates for a core in thousands.

| Scene | Figure | Before | After |
|---|---|---|---|
| `real-disk` (25) | A core | 50, 55, 56 | 52, 57, 57 |
| | Append | 10.7, 9.9, 10.0 | 11.6, 9.8, 9.8 |
| | Bytes written for each of payload | 7.1, 7.1, 7.1 | **7.5, 7.5, 7.5** |
| `main` (6) | A core | 139, 152, 153 | 140, 150, 155 |
| | Append | 10.6, 9.8, 9.7 | 10.1, 9.9, 9.7 |
| `full-load` (12), all taken | A core | 203, 191, 189 | 188, 194, 200 |
| | Append | 26, 42, 40 | 64, 39, 25 |
| `kill-at-peak` (11) | Cores | 12.3, 12.6, 12.5 | **13.2, 13.1, 12.8** |
| | Longest wait | 81, 84, 74 | **98, 141, 77** |
| | Append, in the third worst second | 11.1, 11.0, 11.0 | **12.2, 11.4, 11.2** |
| `catch-up-full` (40) | Seconds | 5.60, 5.59, 5.58 | **5.75, 6.01, 5.69** |
| `crowd` (4) | A core | 19.5, 19.6, 19.4 | 19.1, 19.7, 19.2 |
| | Atomic | 22.3, 21.4, 23.0 | 18.2, 17.7, 17.8 |
| `guards` (4) | A core | 10.6, 10.0, 10.7 | **9.6, 8.4, 10.2** |
| | Atomic | 20.7, 20.9, 20.7 | 19.8, 19.7, 19.6 |
| `narrow` (4) | A core | 17.2, 17.4, 19.0 | 17.4, 18.0, 18.3 |
| | Append | 14.9, 13.4, 12.7 | 13.8, 13.3, 12.6 |
| `bulky` (4) | A core | 32.0, 30.6, 35.0 | 31.8, 32.1, 32.9 |
| | Append | 13.0, 12.9, 12.5 | 12.7, 12.7, 12.8 |
| `spikes` (4) | A core | 121, 128, 132 | **120, 121, 122** |
| | Atomic | 22.8, 22.8, 22.7 | 21.3, 21.1, 21.3 |
| `surge` (7) | Append in the burst | 64, 46, 40 | 47, 48, 60 |
| `medley` (6) | A core | 7.1, 7.0, 7.1 | 7.0, 7.0, 6.9 |
| | Append, in the third worst second | 19.1, 12.2, 10.9 | 11.4, 11.3, 14.1 |

Earlier, three pairs of a627e37e and 78080a16 showed no difference in `guards` or `spikes`, so those costs probably came with the speed work. Compaction reads a little more now, which may be why more is written.

## Where the time goes

These are single runs of `full-load` for 10 s, counted as in [870](870-where-the-time-goes.md). The pairs above show that the gap between the columns is within the spread.

| | Before | After |
|---|---|---|
| **It took** | 15.9 cores, or 5.3 µs an entry | 14.9 cores, or 5.0 µs |
| **The limit** | 1.5 µs, for the copies and checksums that each byte needs | The same |
| **Phases:** half, 90%, p99, last, in ms | Acknowledged 24, 40, 60, 100; local 70, 106, 143, 230; remote 270, 344, 406, 508 | 14, 20, 29, 49; 37, 52, 69, 145; 182, 211, 236, 307 |
| The long tail | An append spent 24 ms inside six nodes, and 28 to 32 inside central's | None: 10.4 to 10.8 ms inside each |
| **Computing** | 7.9 cores: own code 5.8, checksums 1.0, copies 0.6, the rest of the kernel 0.4 | 7.3: 5.7, 0.7, 0.6 and 0.4 |
| **Sending and receiving** | 2.6 and 2.3 | 2.6 and 1.9 |
| **On disk** | 2.5 | 2.3 |
| **Waiting** | For a CPU, 12.5 cores' worth of server threads, with 4.1 idle. Sleeping and waking took 0.8. | 10.4, with 5.6 idle; 0.9 |
| **Why the last were last** | Waiting for others: the best second had a p99 of 34 with 17 threads runnable, and the worst 74 with 19 | 23 with 13.5, and 35 with 16 |

What stands in the way is still the machine, of which the load takes 11 cores.

```sh
testing/scenes/where.py full-load --seed 9730 --duration 10 --profile 18 21
```
