# A segment is compacted only where that pays

2027-01-01. Status: current, but [140](140-the-targets-for-history-measured.md) has later figures. Code: `crates/storage/src/store/compaction.rs`.
To repeat: `sennit bench` with `testing/workloads/replay.toml` and `testing/workloads/fresh-writes.toml`, and `testing/lab/examples/history.rs`.

[Journal 12](12-four-trade-offs.md) found that writing everything twice hurts at full load. That was before there was a scheduler, so we built
both ways again. On a 32-core VM with one disk, the two sides alternately, three runs each. Entries are random bytes, which do not
compress. The workloads were shortened to 15 s and 10 s, with `compact_after = "1s"` so that compaction runs during them.

| `replay.toml` at a million a second | Every segment (`ad1b7c9`) | **Where it pays** (`aa673e6`) |
|---|---|---|
| Append p99, ms | 40, 40, 76 | 12.1, 12.8, 12.9 |
| Servers' cores | 5.5, 5.7, 6.3 | 4.3, 4.6, 4.6 |
| Disk bytes written for a payload byte, all replicas | 4.1, 4.2, 4.3 | 3.35, 3.35, 3.35 |
| Replay beside the load, million entries a second | 1.0, 1.5, 1.6 | 1.8, 1.8, 2.0 |

| 10 million entries, a minute later, from outside every cache | Every segment | **Where it pays** | The same, with JSON |
|---|---|---|---|
| Kept, times the payload | 1.02 | 1.06 | 0.15 |
| All shards, million entries a second | 2.6, 3.1, 3.1 | 2.2, 2.3, 2.3 | 1.7, 2.0, 2.1 |
| A cold shard of 3,800 entries, ms | 33, 35, 55 | 59, 69, 87 | 42, 49, 51 |
| A bare read of the same files, GB/s | 2.3, 2.4, 3.2 | 1.7, 1.9, 2.3 | 1.5, 1.6, 2.4 |

| `fresh-writes.toml` | Every segment | **Where it pays** |
|---|---|---|
| All disks together, MB/s | 1,211, 1,229, 1,230 | 1,193, 1,226, 1,256 |
| Three bare writers straight afterwards, MB/s | 1,877, 1,549, 1,707 | 1,676, 1,679, 1,648 |
| Share of that | 65%, 79%, 72% | 71%, 73%, 76% |

On a full disk the scheduler holds compaction off, and the two are the same. Below that, it does not protect the tail: compacting everything
triples p99 or worse, and costs a quarter more CPU, for a later replay that is a third faster. **We compact only where it pays.**

## The rule

| A segment or pack is compacted | When |
|---|---|
| if that frees a fifth of it | 20 s after it was sealed, or at once if the store is three segments over `retain_bytes` |
| if a trim has cut into it, only if that frees three quarters | the same, and [since 500](500-what-a-byte-meets.md) only once trims have stopped |
| if that frees a sixteenth | while the store is short of space, and then unpaced |

A pack takes about 1.04 times a payload that does not compress, so a fifth is what keeps the rest within 1.3. Padding is known from the index.
How well a segment compresses is learnt from eight samples of 64 KiB.

## What is missed or unknown

- **Replay is a quarter of its target** of 10 million a second, and about a quarter of the disk's speed. One thread reads packs at 850 to 1,100 MB/s,
  and a node has four, so we think that the limit is elsewhere: the reader's one thread ([journal 60](60-reading-fast.md)), and the pacer, which starts a
  replay at 32 MiB/s a node. We have not shown which.
- **Fresh writes reach 71 to 76%** of a bare writer, and not 80%. We have not looked for the cause.
- Data that compresses is always written twice, at 0.7 to 1.2 µs an entry on each replica. We have not measured what that does to p99 at full load.
  The first table suggests that it is not free.
