# Proxies and a disk layer reproduce full links and disks on one machine

2027-01-01. Status: in use. Code: `testing/lab/src/links`, `testing/lab/src/faulty_disk.rs`, `testing/sim/src/limits.rs`.
Repeat with `cargo test -p sennit-lab --test bandwidth -- --ignored --nocapture`, `cargo test -p sennit-sim --test limits`,
and `sennit bench testing/workloads/model.toml --duration 6` with and without its `bandwidth` line.

## The problem

On separate machines one shard's ceiling was one TCP connection's, and a catch-up on full links stalled local readers.
Neither could happen on one machine, where only the links between regions had a limit, or in the simulator, which had none.

## The choice

Every connection passes through a proxy, with a token bucket for the connection and one for each node in each direction.
Kernel shaping needs root or user namespaces. A limiter inside the server would put test code on the data path, and its
sockets would never fill. Neither was measured. The proxy has 64 KiB socket buffers, so a backlog waits in the sender's socket.

With 60 MB/s for a node and 4 MB/s for a connection, between plain sockets:

| Full connections from one node | In all, MB/s | Each, MB/s | One byte on another connection, p50 | Its p99 |
|---|---|---|---|---|
| 1 | 4.0 | 3.96 | 0.13 ms | 0.28 ms |
| 8 | 31.8 | 3.97 to 3.98 | 0.10 ms | 0.49 ms |
| 24 | 59.5 | 2.42 to 2.52 | 3 ms | 5 ms |

## What it costs

It is not yet cheap. This is version 0.2 at the model's full load on 32 cores, with the connection limit raised to 400 MB/s
so that it keeps up. Each row is one or two runs of 5 to 8 s.

| Proxies | Append p50, ms | Append p99, ms | Remote delivery p99, ms | Proxies' cores | Servers' cores |
|---|---|---|---|---|---|
| Between regions only, with no limits | 4.0 to 4.1 | 9.2 to 9.3 | 219 to 229 | 0.9 | 22.5 |
| Everywhere, 6 threads | 17.8 | 51 to 55 | 668 | 3.9 to 4.4 | 17 to 21 |
| 12 threads | 9.4 | 27.5 | 430 | 5.9 | 19.3 |
| **16 threads (chosen: half the cores)** | 7.6 to 8.1 | 17 to 19 | 387 to 395 | 7.0 to 7.2 | 19 |
| 32 threads | 8.6 | 19.5 | 389 | 8.7 | 17.6 |
| 16 threads, and the nodes at nice 10 | 10.9 | 37 | 864 | 7.8 | 16.8 |
| 9 threads on cores of their own | 8.4 | 27 | 397 | 7.0 | 18.2 |

The proxies add about 4 ms at the median and 9 ms at p99 there, on a machine with 29 of its 32 cores busy. Part of that is
the node limit itself, since the busiest node sends 52 MB/s. With one region of eight nodes they add 2 ms and 3 ms.
Their profile is flat, and mostly the kernel's TCP. So the cost should follow socket writes, and fall when the servers batch
better; that is not yet shown. Until then, check a miss of the model's 15 ms against a run without `bandwidth`.

`sennit dev` proxies inside a region too, so that a node can be isolated. Idle, that costs 0.1 core; `--direct` avoids most of it.

## Disks, and the simulator

`sennit_node::run_with_disk` takes a wrapper around the disk, and the slow or full one lives in `sennit-lab`. The server's
crates contain no fault. A full disk is a limit on the length of its files, so overwrites work, and deleting frees room.

The simulator takes turns on its links as the proxies do. Its scripts show that one shard reaches 70 to 100% of one
connection's rate, and that on links 80% full a catch-up takes the longest local delivery from 40 ms to 4 s (10 ms without limits).
Its queues have no bound, and a round's CPU cost delays the next round, not its own outputs.

## Wrong guesses

- That a few proxy threads would do. At 70% busy they added 14 ms. Priorities and pinning did not help.
- That a port stays ours for the moment between closing a listener and binding it again. A proxy closes its listener while
  its node is down, so that callers are refused. Another proxy could be given the port, and its callers then reached the wrong node.
  That happened in 10 of 20 starts of 24 nodes, and three runs hung or failed. With a second socket holding the port, it was 0 of 30.
  The rows above for 6, 12 and 32 threads, nice and pinning are from before that fix, and the nice run was one that failed.
