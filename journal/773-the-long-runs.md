# 773: The long runs, a real disk, and Kafka's port

2027-01-10. Status: measured. Code: from f419fed2 to 76712b27. It follows [703](703-the-figures-at-three-million.md), which has the roofline.

**3 million appends a second hold for minutes on a quiet host, with flat memory and disk. The targets are still missed:** a core takes 210,000 to 221,000, against 250,000, and p99 is about 20 ms, against 12.

These are single runs of release builds, on five Zen 3 VMs of 32 cores, which differ by up to a tenth. Logs are on tmpfs unless stated, and times are in ms. No run had a violation.

## Why 703's long run fell behind

Nothing grows in a long run: over 40 s each kind of thread kept its load to within 0.3 cores, but for one engine's move, and every second had a p99 of 17 to 22. The servers and the load take 24 of the 32 vCPUs, in bursts, so there is little to spare.
With 1.8 cores withheld by the host, one run fell behind and one had a p99 of 38. That run of 703 had lost 1.3. These VMs also had 90 GiB touched beforehand, and not 64, so fresh memory is not ruled out.

Falling behind then feeds itself. In one profile, checkpoints took 0.4 cores where they usually take 0.1, since they decode every open agreement. Pages for late readers took 0.3 to sum, and copies were striped and so not lent. None of that is mended.

| `full-load` | Taken | A core | Append p99 | Largest server |
|---|---|--:|--:|--:|
| 40 s, before [771](771-large-reads-do-not-pause.md) and [772](772-prefetching-in-the-servers.md) | All | 221,000 | 19 | 0.7 GiB |
| Ten minutes, after them | All | 210,000 | **2,785** | 0.7 GiB throughout |
| With TLS, 8 s | All | 199,000 | 27 | |

**The run of ten minutes was up to 9 s behind in its first 70 s,** with two failovers, and retention overtook its tails, so it was checked only in part. The host had withheld seven cores just before, and 0.5 to 1 in its first three minutes.
It recovered by itself. From then on the worst second of each ten had a p99 of 16 to 68, and usually about 20. The logs stayed at 17 GiB.

With two vCPUs taken by real-time loops for 5 s, p99 went from 21–37 to 91 and 253, and then to about 30 while they still ran. **It was 37 to 61 in the six seconds after, so it had not returned to normal.** That is not traced.

## A real disk

Nine plain writers of 512 KiB, each synced, first ran for 70 s over 11 GB of files. **Their bandwidth varied threefold from one 10 s to the next,** so 70% of it has no one meaning on these VMs.
The main job then ran with JSON, retaining 50 s, so that compaction ran too. The rates assumed 1,400 bytes on disk for each entry.

| The plain writers, MB/s | Appends a second | Written, read (MB/s) | Append p99 | In its best seconds |
|---|---|---|--:|--:|
| 379 to 1,400 | 461,000 for 5 minutes: 70% of their mean | 470–670, 60–270 | **313** | 13–15 |
| 448 to 1,308 | 224,000 for 140 s: 70% of their least | 400–450, 120–240 | **63** | 10–15 |
| The second again, on tmpfs, for 80 s | 224,000 | | 8.3 | 7 |

All appends were taken, but the target of 15 is missed. With compaction, the second run in fact wrote about as much as the plain writers' least. Whether the slow seconds are the disk's or compaction's is not known.
Compaction took 3 to 5 cores there, which is more than the appends did. These runs also found [BUG-4520](bug-4520-small-records-kept-large-messages-in-memory.md).
Before its fix the largest server grew from 0.7 GiB to 1.2 in 80 s, on ext4. After it, on tmpfs, it stayed at 0.6.

## Kafka's port

`testing/compare/brokers.py /var/tmp --scenes default --warm-up 10 --seconds 8`, once, on ext4:

| 400,000 a second on 12 partitions | Sennit | Kafka 4.4 |
|---|--:|--:|
| Records a core | **120,000** | 80,000 |
| p50, p99 | 7, **12** | 3, 11 |
| Replayed a second | 2.4 million | 2.2 million |
| Replayed for each core | 1.0 million | 4.9 million |

The replay now meets its target. Twice Kafka's records a core does not, and **0.5.0 took 147,000 to 154,000, so this may be a regression.** LZ4 at the head is new since, and was 6% of a profile on a busy machine.
`crowd` and `bulky` have not been run through Kafka's port.

## Other scenes

| Scene | Measured | Target |
|---|---|---|
| `main` | **149,900** a core; append p99 **10.2** | 150,000; 10 |
| `light` | 2.8 and **3.1** cores | 3 |
| `trickle` | **1.2 and 1.3** cores | 0.8 |
| `many-nodes` | **5.2 and 5.5** cores | 5 |
| `polls`, after [770](770-a-polls-reads-are-spread-again.md) | Polls **26.6** and 17.4; append **13.8 and 14.5** | 25; 12 |

In `trickle`, 60 appends a second cause 20,000 switches of thread, so it needs fewer messages for each epoch, and not cheaper ones.
