# What a byte meets between the socket and the disk

2027-01-08. Status: in use, and short of its targets. Code: `checksum.rs` and `record.rs` in `wire`, `store/` in `storage`, and `stripe/` in `link`.

## The problem

`main` took 9.6 cores, and twice its rate took 17.7. The bare control moves a million a second on 2.9. These are percentages of all the servers' samples, from `perf record -g` on a quiet 32-core AMD machine.
Each column is one run. "After" also has that day's changes to the engine and the client, and lacks the last three rows of the next table.

| Work | 1 million, before | After | 2 million, before | After |
|---|--:|--:|--:|--:|
| The kernel's copies from and to sockets | 6.4 | 6.9 | 10.0 | 11.5 |
| Copies on the bulk thread: one into the message, and three more if striped | 1.5 | 1.7 | 4.9 | 2.6 |
| Checksums on the network's and the log's threads | 7.0 | 3.4 | 7.5 | 3.7 |
| The copy into the log's aligned buffer | 3.1 | 3.1 | 4.9 | 5.3 |
| The rest of the log's threads, outside the kernel | 4.8 | 2.5 | 1.7 | 1.3 |
| The log's writes, in the kernel | 4.1 | 7.0 | 8.6 | 12.2 |
| Freeing files | 0 | 0.7 | 0.7 | 2.1 |
| Writing indexes | 1.4 | 1.5 | 0.6 | 1.1 |
| Compaction, and its samples | 0 | 0.7 | 4.6 | 1.1 |

At 1 million, waking the log's threads takes 3% more, and the allocator about 7%, nearly all in cache misses. **So bytes are under a third of the cost.** The rest follows records, chunks, messages and wake-ups.

## The changes

| Change | Its share of the profile |
|---|---|
| A record keeps its CRC. A receiver gets it from its one pass over the frame, and the log and later frames use it again. | 3.6%, less about 0.5 for the cache misses that moved to the kernel's copy |
| The index shares the record's outline, and no longer walks its chunks again. | About 2% at 1 million |
| A striped stream offers a large chunk straight to its socket, and buffers only what comes out of order. | 2.3% on the bulk thread at 2 million, less what moved to the kernel. Nothing at 1 million |
| A segment is not compacted within 2 s of a trim that cut into it. | 4.6% at 2 million |
| The cache evicts by age, and not from the largest stream, which had only 5 MB. | Reads from disk fell from 0.05 cores to nothing at 2 million |
| TLS reuses its buffer for reading ahead. | Not measured alone |
| Up to three unused segments of a fast log wait to be recycled, and it is sampled for compaction only when it is seven segments over `retain_bytes`. | Fresh and freed files, and samples, were 7.4% at 2 million. At 1 million they fell from about 4% to 0.1. |
| The disk thread that last fell idle is woken first. | None was seen. The copy was then 3.7%. |
| A posting of the index is written without branches. | 0.1%, which is within the noise |

The first has another benefit. A record that is damaged in memory now fails its sum on the disk and at the next node, where it used to be given a new one.

The log's writes and the freeing of files grew because trims had just become half a second apart. Each then freed several segments, of which one was kept for reuse.

## Together

Runs alternated on one machine, and measured 6 s. The base is a9c94f46, and the first six changes are 9e613ec4.

| Rate | Base: cores, and append p99 in ms | The first six changes |
|---|---|---|
| 1 million | 9.76 and 9.50; 14.1 and 14.1 | 9.46 and 9.04; 13.0 and 13.2 |
| 2 million | 17.7; 118 | 17.2; 81 |

Runs of one program differ by up to 7%, so the profile is better evidence than these totals.

With the engine's and the client's changes too, at 500,000 a second, TLS took 7.46 cores against 8.34. On another host ext4 took 6.72, with a p99 of 122 ms; the base had taken 7.36, with 48. Each is one run.

## What gained nothing, or was not built

- **Other allocators.** At 1 million, mimalloc 3 took 9.61 cores, mimalloc 2 took 9.69, and jemalloc 10.4.
- **A cache of 48 or 64 MiB,** so that memory is warmer when it is used again, was within the noise. So was `memmove` without `rep movsb`.
- **Writing the log straight from the records** would save most of one copy, but only on tmpfs. A direct write needs aligned memory, and the format does not align its items.
- **One thread that receives, logs and forwards copies** was not built. The engine already reads only their headers, and the thread could not wait for a real disk.
- **Compaction of text** is half zstd, and the rest is spread over small reads and copies. It was left.
