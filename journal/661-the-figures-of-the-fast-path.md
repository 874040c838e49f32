# 661: The figures of the fast path's first steps

2027-01-10. Status: measured. Code: b3e309ae, against 0.6.0 (ab601915).

**With three lanes, 2 million appends a second now take 11 cores and not 16, and their p99 is 13 ms and not 31 to 54. The goal is missed:** 3 million fell behind in all three of the last runs.
With the default lanes the gain is small, and on a real disk there is none.

These are release builds on AMD EPYC VMs of 32 cores. Each section had its own VM, so compare only within one. Cores are of all nine servers, and times are in ms.
No run had a violation. The runs are short: 4 to 8 s, after 5 to 7 s of warming up.

## Against 0.6.0

They ran in turn, three times each. The host withheld 0.03 cores on average, and 0.2 in the worst run.

| Offered | | Taken | Cores | A core | Append p99 | Remote p99 |
|---|---|---|---|---|---|---|
| 1 million, default lanes | 0.6.0 | All | 12.0, 10.3, 10.6 | 83-98k | 17.3, 14.0, 14.2 | 174, 157, 158 |
| | Now | All | 10.7, 9.8, 10.7 | 94-102k | 12.5, 12.4, 13.4 | 151, 147, 155 |
| 2 million, three lanes | 0.6.0 | All | 16.0, 16.0, 15.9 | 124-126k | 35, 54, 31 | 291, 389, 258 |
| | Now | All | 11.1, 10.9, 11.0 | 180-184k | 13.2, 12.9, 12.8 | 147, 144, 146 |
| 2.5 million, three lanes | Now | All | 14.6, 14.6, 14.6 | 171-172k | 22, 21, 21 | 199, 193, 200 |
| 3 million, three lanes | 0.6.0 | **2.01, 2.08, 2.01M** | 17.3, 17.3, 17.4 | 115-120k | About 5 s | |
| | Now | **2.84, 2.88, 2.63M** | 16.6, 16.7, 16.7 | 158-173k | 1.0, 1.6, 2.2 s | |
| 500,000 on ext4, default lanes | 0.6.0 | All | 7.4, 8.2, 7.8 | 61-67k | 13.8, 16.1, 14.7 | 150, 162, 154 |
| | Now | All | 7.6, 8.2, 8.0 | 61-66k | 14.3, 15.9, 15.4 | 154, 162, 158 |

The runs on ext4 retain 256 MiB, for the reason in [660](660-the-real-disk.md). The newer benchmark also prefetches, which leaves the servers more room.

## Each change by itself

These had three lanes and 1.5 million a second, at which the base (58bd84cc) keeps up. The host withheld 0.01 cores.

| | Cores | Append p99 |
|---|---|---|
| The base | 10.4, 10.4, 10.8 | 12.4, 12.5, 13.4 |
| [Records summarize their entries](662-a-record-summarizes-its-entries.md) | 9.7, 9.6, 10.0 | 11.9, 12.0, 12.0 |
| [Sockets](650-sockets-on-short-paths.md) | 10.0, 9.8, 10.2 | 12.4, 12.4, 13.6 |
| [Pages as slices](653-pages-as-slices.md), and [moving heavy readers](654-heavy-readers-move.md) | 10.5, 10.5, 11.0 | 12.0, 12.5, 12.9 |
| [The log in place](656-writing-the-log-in-place.md) | 10.1, 9.7, 10.3 | 12.3, 12.1, 13.4 |
| All four | 8.5, 8.4, 8.4 | 10.9, 10.6, 11.1 |

On that VM all four took 10.3 to 10.4 cores at 2 million, against 15.1. They held 3 million once, with 14.5 cores and a p99 of 23, and fell behind once.
With the changes to the relay and to threads' priority, they held it three times, with a p99 of 26, 33 and 42. On the next VM, five such variants held it in 8 runs of 15, with a p99 of 28 to 260.

## Each change beside the others

These had 2.5 million a second. The host withheld 0.02 cores.

| | Cores | Append p99 | The load's cores |
|---|---|---|---|
| All four, prefetching, and no relay | 13.9, 13.7, 13.6 | 15.4, 14.8, 14.7 | 9.6, 9.6, 9.3 |
| [With the relay](651-the-relay-stays.md), which is what was kept | 13.5, 13.4, 13.5 | 15.7, 15.2, 14.8 | 9.4, 9.3, 9.2 |
| With [background threads giving way](652-background-threads-give-way.md) | 13.3, 13.6, 13.7 | 16.3, 15.3, 15.0 | 9.5, 9.8, 9.7 |
| With [up to 1 MiB held for the interval's start](663-larger-drafts-and-prefetching-at-the-head.md) | 13.6, 13.5, 13.7 | 15.6, 14.5, 15.5 | 9.6, 9.5, 9.6 |
| Without the changes to pages, or prefetching | 14.3, 14.3, 15.3 | 27, 29, 67 | 10.6, 10.8, 11.5 |

[Prefetching](655-prefetching-in-the-sdk.md) alone took the load from 12.1 cores to 10.9 at 3 million. Drafts of 4 MiB changed nothing at 2 million: 10.5 and 10.4 cores, against 10.5 and 10.3.

## What is left

At 3 million the servers take 15 to 17 cores and the load 11, of 32. The profile is of a variant that also had the changes not kept. Copying is nearly half of the servers' share.

| | Cores |
|---|--:|
| To sockets | 2.1 |
| Into the log, on tmpfs | 1.5 |
| From sockets | 1.4 |
| `memmove` | 1.2 |
| TCP | 1.8 |
| Checksums | 1.1 |

So sends with no copy come next, and then fewer lanes by default.

## Doubts and wrong guesses

- The lease on reads, and the list of shards in records of atomic entries, were timed only on a host that withheld 1.9 cores on average. At 1 million, 0.6.0 took 9.1, 10.2 and 7.7 cores, and main 9.2 twice.
  At 2 million both fell behind: 0.6.0 took 1.46 and 1.65 million, and main 1.21 and 1.73. Only a large cost would have shown.
- We compared variants at 3 million, where the machine is full and one program's p99 runs from 28 to 780. 2.5 million tells them apart.
- Two pairs at 2 million suggested that threads' priority gained up to 0.9 ms. Three at 2.5 million did not.

## Repeating it

This is the run at 2 million. For 2.5 or 3 million, change the rate and use nine threads. For ext4, use `--dir /var/tmp` and `retain_bytes = "256MiB"`, and leave out `lanes` and `threads`.

```sh
cargo build --release -p sennit-cli
cat > /tmp/fast.toml <<'END'
seed = 1
warm_up = "5s"
duration = "6s"
patience = "6s"
[cluster]
regions = ["east", "central", "far"]
nodes = 3
shards = 400
lanes = 3
rtt = "150ms"
settings.retain_bytes = "1GiB"
[load]
rate = 2_000_000
ramp_up = "2s"
threads = 6
zipf = 0.99
payloads = [{ bytes = 200 }]
atomic_share = 0.02
atomic_shards = [2, 3]
sessions = 5000
connections = 64
[tail]
readers = 3
END
target/release/sennit bench /tmp/fast.toml --dir /dev/shm
```

On a fresh VM, first write and delete 64 GiB in `/dev/shm`, since its first touch of a page is slow.
