# The protocol's thread sends for itself until it is busy

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It succeeds the fixed threads of [11](11-rounds.md). |
| Code | `crates/node/src/engine/offload.rs`, `crates/node/src/shared/io_threads.rs` |
| Repeat | `sennit bench testing/workloads/targets/cost-1m.toml`, also with `node.threads = 1`, and `cost-3m` |

## The problem

A second thread did all of a node's sending to its peers. With [beats](91-batch-once-at-the-head.md), most of what it sent was small, and it
was woken 2,000 times a second on each node. But one thread alone cannot carry the peak.

## Options

Each figure is from one 4 s run of six nodes on a 32-core VM. Compare within a pair of rows, since each pair had a machine of its own.

| Option | Cores at 1 million | Cores at 100,000 | At 3 million |
|---|---|---|---|
| Always a second thread | 5.2 | 2.5 | kept up |
| Never (`threads = 1`) | 4.7 | | fell over a second behind, in an earlier run |
| Always a second thread | 5.8 | 2.4 | |
| **Only above 80% of a core** | 5.3 | 2.4 | kept up |

The gain at 100,000 is within the noise. Sending only large records from the second thread was not built: it needs no threshold, but
acknowledgements could no longer share a write with records.

Each thread has its own links, because a socket belongs to one thread's runtime. A change of thread can reorder a few messages, which the
protocol allows. With the thread changing every 100 ms, a minute of `testing/workloads/chaos.toml` had no violation.

## Many connections

The protocol's thread also serves the first 32 clients. Beyond that, one more thread is used for every 64, up to four. With 5,000
connections and one entry to a request, those threads spend 19 µs on a request. A bare echo server
(`testing/compare/echo.c`) spends 12 µs on the same machine, and has a p99 of 2.5 ms at 500,000 a second. So the hardware is not the whole reason
that Sennit misses its target there.
