# Version 0.2 on the model: the baseline for the new data path

2027-01-01. Status: a baseline. Code: `testing/workloads/model.toml`, `testing/workloads/targets`.
Repeat with `sennit bench testing/workloads/targets/NAME.toml --duration 10 --json`, on a release build.

The servers and the SDK are those of commit 46e5bf0, with only [journal 81](81-limits-on-one-machine.md)'s changes on top.
The machine was an otherwise idle VM with 32 AMD EPYC cores and 125 GB. **Each figure is from one run,** with a 5 s warm-up
and 10 s of load unless it says otherwise. `failovers` counts planned moves too, and the balancer made up to five in most of these runs.

## The model

Version 0.2 cannot carry it. The hottest lane needs about one connection's 4 MB/s to replicate, and three times that for its
tail. With the connection limit lifted, the same run keeps up.

| Time, s | Acknowledged, a second | Delivered of 900,000, a second | Append p99, s | Remote delivery p99, s |
|---|---|---|---|---|
| 8 | 283,000 | 505,000 | 3.1 | 7.1 |
| 128 | 287,000 | 313,000 | 41 | 69 |
| 268 | 289,000 | 373,000 | 78 | 143 |

That run was killed before its 300 s were over, to all appearances for lack of memory. I had trusted retention to bound the
logs on tmpfs, but it may not drop what another region lacks. The files now set a quota as well. In a second run,
of 110 s, that held the whole machine to 49 GB. Version 0.2 then failed appends from about 20 s on, and acknowledged between
31,000 and 249,000 a second.

`one-shard` acknowledged 18,000 to 20,000 a second, one connection's worth, for two seconds. Then it fell to almost nothing.
An earlier run of 8 s had not ended 40 s later, and was by then making no progress. The cause is not yet known. A run on
a busy machine changed heads 32 times, and ended with 120,000 outcomes unknown and no violation.

The splits ran at 100,000 a second, a third of the files' rate, so that there was a steady state to compare with:

| File | Flow resumes, s | Append p99 before, ms | In the catch-up, ms | Longest local delivery, s | Caught up, s | Spare bandwidth used |
|---|---|---|---|---|---|---|
| `split` | 0.62 | 12.4 | 21.8 | 2.1 | 6.7 | 21% |
| `split-twice` | 0.69 | 12.5 | 23.4 | 1.9 | 9.5 | 20% |

## One region of six nodes

| File | Acknowledged, a second | Server cores | Append p50, ms | Append p99, ms | Atomic p99, ms | Delivery p99, ms |
|---|---|---|---|---|---|---|
| `cost-1k` | 1,000 | 2.0 | 0.71 | 1.4 | 3.3 | 6.4 |
| `cost-100k` | 100,000 | 9.1 | 2.2 | 5.4 | 11.6 | 10.9 |
| `cost-1m` | 1,000,000 | 7.8 | 3.7 | 6.8 | 15.5 | 16.3 |
| `cost-3m` | 3,000,000 | 9.0 | 5.5 | 9.9 | 25 | 27 |
| `lanes-6` | 1,000,000 | 6.5 | 3.3 | 6.7 | 16.6 | 54 |
| `lanes-48` | 1,000,000 | 8.4 | 5.1 | 9.4 | 22 | 24 |
| `no-atomics` | 1,000,000 | 6.8 | 3.3 | 6.2 | | 7.6 |
| `only-atomics` | 303,000 | 7.7 | | | 457 | 481 |
| `atomics-one-shard` | 50,000 | 8.2 | | | 12.9 | 23 |
| `connections` | 500,000 | 11.7 | 18 | 38 | 47 | 43 |
| `many-readers` | 994,000 | 8.7 | 28 | 193 | 313 | 365 |
| `many-replays` (22 s) | 200,000 | 7.7 | 2.8 | 2,605 | 2,638 | 2,785 |

- In `many-readers` only 420 of the 5,000 reads a second were made. The benchmark used 18 cores, and was 56 ms late at p99.
- In `many-replays`, append p99 was 3.3 s beside the replays, and 5.4 ms otherwise.
- `idle` used 0.31 core in the servers, and 0.10 in the proxies.

## Overload

| File | Burst offered, a second | Best, a second | In the burst, a second | Changes of head | Afterwards |
|---|---|---|---|---|---|
| `overload-disks` (30 s) | 1,200,000 | 800,000 | 603,000 to 836,000 | 11 | Normal as soon as the queue had drained |
| `overload-links` (from 100,000; cut short) | 600,000 | 449,000 for one second | 340,000 to 421,000 | not recorded | Remote delivery was 53 s behind after a minute |
| `overload-cpu` (28 s, 8 cores) | 6,000,000 | 3,170,000 | 1,610,000 to 2,560,000 | 4 | Still draining when the load ended |

The disks' burst was only 1.5 times the best rate. The file now has twice. In the links' burst, deliveries fell
below a sixth of what was acknowledged for delivery, so its rate is not one that could last.

## A defect, since fixed

In the simulator, a burst of 2 MB on one shard behind 4 MB/s connections could cost a healthy head its lane, and then went at
2.6 MB/s. The burst lasted 500 ms, which is longer than `failure_timeout`. [The scheduler's window](88-one-scheduler.md) fixed that,
and `a_burst_on_one_shard_goes_at_a_connections_rate` passes unchanged. The test of the ceiling now sends the same bytes in four waves.
