# 921: What the first fixes after 0.7.0 cost

2027-01-10. Status: measured. Code: a627e37e before, and 62b9ed83 after, 51 commits later.

**No large cost shows. At 1 million a second, the append p99 rose by about 0.3 ms, and appends a core fell by 2%, which is within the spread. Replay is no slower. `full-load` varies too much to judge.**

The fixes added a lease to the readers' path, a queue to the append path, and counting of keys to the heads.

One otherwise idle VM ran both commits in turn, three times each, with no warm-up round. It had 32 AMD EPYC cores, 128 GiB, Linux 6.18 and Rust 1.95.0, and the data was on tmpfs. Each scene kept its own warm-up. Two were shortened.

```sh
cargo build --release
bench() { target/release/sennit bench testing/scenes/$1.toml --duration $2 --json --dir "$(mktemp -d -p /dev/shm)"; }
bench main 20         # in place of 30 s
bench full-load 15    # in place of 40 s
bench replay 20       # the whole scene
```

Each scene's folder was removed after it. Runs are in order, and times are in ms. *A core* is appends a second for each server core. *Withheld* is the cores that the host took on average. No run had a violation, a refusal or a failover.

| Scene | Code | Taken | A core, thousands | Append p99 | Local p99 | Remote p99 | Replay, million a second | Withheld |
|---|---|---|---|---|---|---|---|---|
| `main` | Before | All | 152, 157, 160 | 9.4, 9.6, 9.7 | 20.4, 20.2, 20.4 | 146, 145, 145 | | 0, 0, 0 |
| | After | All | **143**, 157, 153 | **10.05**, 9.9, 9.9 | 20.7, 20.5, 20.7 | 145, 145, 145 | | 0, 0, 0 |
| `full-load` | Before | **2.48**, 3.00, 3.00M | **144**, 194, 202 | **9,372**, 35, 36 | 9,503, 87, 98 | 9,765, 279, 324 | | 0.5, 0, 0.4 |
| | After | 3.00, 3.00, 3.00M | 194, 206, 178 | 59, 27, **330** | 144, 68, 438 | 418, 239, 754 | | 0.6, 0.5, 0 |
| `replay` | Before | All | 61, 66, 64 | 8.6, 8.5, 8.6 | 19.7, 20.4, 20.1 | 143, 144, 144 | 5.01, 4.87, 4.60 | 0, 0, 0 |
| | After | All | 63, 66, 66 | 8.8, 8.5, 8.5 | 20.2, 19.8, 19.7 | 144, 144, 143 | 5.24, 4.82, 5.50 | 0, 0, 0 |

## What can be concluded

- **`main` may be slightly slower.** Its append and local p99 were higher in every run after than in any before, by 0.3 and 0.4 ms at the median. The median for a core went from 157,000 to 153,000. One run after missed the targets of 150,000 and 10 ms, and none before did. [871](871-the-figures-of-0.7.md) saw 140,000 to 158,000 and 9.9 to 10.8 ms without the fixes, on another VM.
- **The lease did not slow a replay.** The median went from 4.87 to 5.24 million, against a target of 4. The ranges overlap and a replay lasts one second, so that is no proof of a gain.
- **`full-load` misses its targets on both commits,** which are 250,000 a core and 12 ms. The median for a core is 194,000 on both.

## What cannot

- Whether the tail at full load changed. Each commit had one bad run, and the generator warned in all six that it was late, by 3 to 9 ms at p99. Fifteen seconds also flatter: in 871 the whole scene fell behind where short runs held.
- Whether there is a cost of a few percent. Three runs cannot settle it, and no single commit was timed.
- What counting keys costs, since these scenes use no keys, tags or guards. Nor what the queue costs when appends wait in it: no run after the fixes reported any held back for room. Groups, Kafka's port, TLS and real disks were not measured.
