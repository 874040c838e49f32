# 703: The figures at 3 million a second, and the roofline

2027-01-10. Status: measured. Code: ac2e9cb4, against ef60c499, which has the [first steps of the fast path](661-the-figures-of-the-fast-path.md).

**For 5 s at a time, 3 million appends a second now hold with default settings, at 220,000 a core, and at 205,000 with TLS. The goal is still missed:** it is 250,000 with a p99 of 12 ms, and p99 is 22 or more.
**The one run of the whole 40 s scene fell behind,** on a host that withheld 1.3 cores. So the machine has no margin at this rate.

These are release builds on one Zen 3 VM of 32 cores, on tmpfs unless stated. Cores are of all the servers, and times are in ms. No run had a violation.
In the run that fell behind, retention overtook the tails, so it was checked only in part.

## Before and after

The programs ran in turn, for 5 s after 6 or 8 s of warming up. At 3 million the older one was given `lanes = 3`, which is now the default.

| Scene | | Taken | Cores | A core | Append p99 | Remote p99 | Cores withheld |
|---|---|---|---|---|---|---|---|
| `main`, 1 million | Before | All | 9.2, 9.8, 9.7 | 102-109k | 12.7, 13.4, 13.8 | 146, 154, 151 | 0, 0.4, 0.2 |
| | Now | All | 6.5, 6.7, 6.5 | 150-153k | 11.1, 11.8, 12.5 | 146, 146, 150 | 0 |
| `full-load` | Before | **2.91, 2.97, 2.90M** | 16.4, 15.4, 16.5 | 176-193k | 1,098, 115, 725 | 1,499, 643, 1,614 | 0.1, 0.6, 0 |
| | Now | All, twice | 13.8, 13.5 | 218-221k | 22.7, 22.1 | 198, 197 | 0.5, 0.4 |
| | Now, for 40 s | **2.93M** | 14.8 | 198k | 2,638 | 3,768 | 1.3 |
| `full-load-secure` | Before, once | **2.24M** | 18.7 | 120k | 3,637 | 5,767 | 1.2 |
| | Now | All | 14.8, 14.6, 14.4 | 202-208k | 28, 29, 48 | 232, 235, 346 | 0, 0.2, 1.3 |

The gain in `main` is the default of one lane for each node: the older program took 6.7 cores with three lanes. In `full-load` it is [sends with no copy](700-sends-with-no-copy.md) and [the kernel's queue](701-the-send-queue-follows-the-rate.md).
With TLS it should be compression at the head, since nothing is lent there. On another VM, JSON without TLS took 10.5 cores, which is 286,000 a core.

## The other scenes

"Before" is one run on another such VM, so small differences mean nothing. Bold misses its target. A length is given where "now" was cut short.

| Scene | Before | Now |
|---|---|---|
| `trickle`, 5 s | | **1.3 cores** |
| `light`, 5 s | 3.7 cores | **3.06** |
| `many-nodes`, 5 s | 6.6 cores | **5.2** |
| `catch-up` | 3.05 s; longest stall 60 | 3.10, 2.97, 3.10 s; stalls of 117, 260, 158 |
| `catch-up-full` | 7.8 s, with three lanes | **5.3 s** |
| `kill-at-peak` | Stall 83, with three lanes | Stall 76 |
| `hot-shard`, 8 s | Append p99 10.9, remote 201 | 10.8, **252** |
| `guards` | 10,800 a core; atomic p99 46 | **13,200; 24** |
| `spikes` | 100,000 a core; append p99 13.4 | 142,000; **11.3** |
| `crowd`, 10 s | Append p99 30 and 39, at d9147c16 | **11.9, 15.4** |
| `polls`, 7 s | 10.1 cores; append p99 12.1, poll 21.5, at b3e8cca1 | 7.7, 7.6 cores; **15.4, 15.8; 28, 28** |
| 500,000 a second on ext4, 7 s, retaining 256 MiB | | 6.1 cores; append p99 13.9 |

Two of these need tracing. `polls` has had a worse p99 in all four runs since polls became cheaper. And `catch-up` stalled for 0.9 s in two of six runs since nodes got weights, and in none of three before. The host withheld about half a core in both.

## The roofline

3 million entries a second are about 0.66 GB/s. Each byte must be received by nine nodes, summed and written by each, regrouped by its head, and sent to three tails. The rates are those of a profile at 2.5 million, where most bytes are cold.

| | GB/s | GB/s a core | Cores |
|---|--:|--:|--:|
| Out of sockets | 5.9 | 2.8 | 2.1 |
| Into tmpfs | 5.9 | 6 | 1.0 |
| Checksums | 5.9 | 9 | 0.7 |
| To the tails | 2.0 | 4 | 0.5 |
| Regrouping | 0.66 | 2.5 | 0.3 |
| **Bytes alone** | | | **4.6, or 650,000 a core** |

The servers take three times that. At 2.5 million the rest was TCP (1.9 cores), records and rounds (1.6), wake-ups and system calls (1.5), frames (0.8), tmpfs's pages (0.8), heads' entries (0.6), and requests, atomic appends and ticks (1.1).
No function of Sennit's own is over 0.25 cores, so 250,000 needs 1.6 cores from many small places, or fewer messages in an interval.

The p99 is largely waiting for a CPU. The load takes 10.3 cores, and at any moment about four of the servers' threads are runnable and not running. The load's profile is flat too: its largest function, joining a batch, takes 0.6.

## TLS

The cipher is already AES-128-GCM with vector instructions, in records of 16 KiB. TLS and its sockets take 4.6 of 14.6 cores at 3 million.

| | Cores | Could it go? |
|---|--:|---|
| The cipher | About 1.2 | No |
| A copy into each record, to encrypt it | About 0.7 | Not with `ring`, which encrypts only in place |
| Three copies of what is received | About 0.6 | Two of them, with a record layer of our own in place of rustls's. Not built: it is 3% of the CPU, for hand-written security code. |
| The kernel's copies and TCP | About 2 | Only with a network card that encrypts |

## Wrong guesses

- That keeping the engine on its first thread would lower p99 at 3 million. One run had 34, with 1.2 cores withheld, against 26.
- That the host is quiet. One whole series was lost to a host that withheld up to 22 cores. Read `steal` in `/proc/stat` before trusting a run.

## Repeating it

```sh
cargo build --release -p sennit-cli
testing/scenes/run.py main full-load full-load-secure
```

For the short runs, lower the scene's `warm_up` and `duration`. On a fresh VM, first write and delete 64 GiB in `/dev/shm`.
