# Background threads that give way gain nothing

2027-01-10. Status: built and timed, and not in use.

## The problem

Near full load, the tail of an append's latency is mostly waiting for a CPU. In a prototype at 3 million appends a second, `SCHED_IDLE` for the bulk, page and background disk threads took p99 from 15 ms to 11.7.

## The options

| Option | |
|---|---|
| `nice 10` | It gained nothing in the prototype. |
| `SCHED_IDLE` | It starves those threads on a full machine: remote p99 rose to 202 ms in one series. |
| `SCHED_IDLE`, left while the thread is behind | Leaving it needs a privilege, and a starved thread cannot notice by itself. Not built. |
| **`SCHED_BATCH` with a slice of 6 ms,** by `sched_setattr`, for the bulk and background disk threads | Such a thread keeps its weight, so it cannot be starved. It takes the CPU from nobody as it wakes, and from Linux 6.12 a waking thread with the usual slice takes it from this one. It needs no privilege. |

## What the last gained

Three regions of three nodes ran on one 32-core VM, with three lanes, on tmpfs, for 4 s a run, in turn. Both programs had [no relay among equal heads](651-the-relay-stays.md).

| | Cores at 2 million | Append p99, ms | Cores at 3 million | Append p99, ms |
|---|---|---|---|---|
| Without | 10.54, 10.16 | 13.1, 12.4 | 15.0, 16.4, 16.1 | 28, fell behind, fell behind |
| With | 10.53, 10.42 | 12.2, 12.2 | 15.5, 14.8, 16.3 | 53, 28, fell behind |

That looked like a gain of 0.2 to 0.9 ms at 2 million, but it did not repeat. At 2.5 million, p99 was 15.4, 14.8 and 14.7 without it, and 16.3, 15.3 and 15.0 with it.
At 3 million the machine is full, and the runs decide nothing. In an earlier series there, remote p99 was 226 to 346 ms with it.

**The wrong guess** was that a later turn would do what a lower weight did. The kernel also counts a CPU that runs only `SCHED_IDLE` threads as free when it places a waking one, which may be where the prototype's gain came from. That was not traced.
