# The start of a catch-up

2027-01-10. Status: in use. Code: `flow/start.rs`, `ship/inflow.rs` and `region/epoch/advancer.rs`.

## The problem

On nine four-core VMs a region, a backlog of 10.4 million took 10.1 s once [the window for copies](bug-4412-a-wait-for-a-core-passed-for-a-slow-disk.md) was out of the way. Within two seconds of the heal, six senders' pacers had fallen to between 1 and 4 MB/s.
With no pacer, fixed windows of several MB, eight connections from the first byte and admissions of 128 MB, it took 5.9 s. But local delivery had a p99 of 2 s on the full layout, and four of the simulator's tests failed: two of thin links, and two of local entries between a backlog's parts.

## What was built

Each is the adaptive form of one of those switches. None has been measured on separate machines.

| Change | In place of |
|---|---|
| For its first 1.5 s, a catch-up is not cut below half of what the node has carried before, less its present load. | No pacer |
| A session that follows a split begins with the window for its rate before the split: two round trips and 200 ms, where it had one round trip. | Windows of several MB |
| A part of a backlog has 2 MiB for each node, and 16 MiB at least. | Parts of 128 MB |

A link that has never carried much, or whose load is at its peak, starts as it did. One that comes back thin has a queue for up to 1.5 s longer.

## On one machine

These are single runs on 32 cores, with three lanes. The host withheld up to 1.5 cores, and the two columns of the last three rows are from different machines.

| Scene | Before | After | Target |
|---|--:|--:|--:|
| `catch-up-full` | 6.77 s | 6.66 s | 5 |
| `catch-up` | 3.05 s | **4.10 s, and a stall of 893 ms** | 3.5, and 500 ms |
| `catch-up-long` | 3.26 s | 3.29 s | 2.5 |
| `catch-up-narrow` | 6.77 s | 6.74 s | 7.5 |

So they gain nothing here. **`catch-up` may have become worse,** and needs alternating runs. The suspects are the pacer's first 1.5 s, a larger window for copies, and the host.

### The stall in `catch-up`

These ran on ac2e9cb4 with 16 lanes, cut to 28 s, with each suspect undone by a switch. The first two rows had one VM, and the rest another. No host withheld over 0.2 cores.

| Undone | Longest stall, ms |
|---|---|
| Nothing | **643**, 135, 293, 164, 121, 127 |
| All | 84, 69, 69 |
| Moves by weight | 133, 176, 175, **541** |
| The window by the disk's own time | 100, 139, 106 |
| The pacer's floor and the first window | 83, 95, 92 |

Both long stalls were local delivery to the reader of the hottest shard, late in the catch-up. Appends flowed, and no lane moved. So moves are not the cause.
Probably the floor and the larger window push copies harder, and that reader's local entries wait behind the backlog. Three runs cannot tell those two apart.
The next thing to try is to remove the floor and the first window, unless they gain on separate machines. With the default lanes, three runs stalled for 117 to 260 ms.

### The roofline of 30 million

The servers used 3.5, 12, 14, 17, 17, 12, 11 and 6 cores in the seconds after the heal, so the machine was never full. These are estimates from one profile.

| Limit | Work | Time, with 0.55 s to start |
|---|---|--:|
| All of the servers' CPU | 92 core-seconds, on 24 cores | 4.4 s |
| One node that holds every lane | 6 GB, at the 1.8 GB/s of one thread that writes the log | 3.9 s |
| The readers | About 0.45 µs an entry, so 13.5 core-seconds | 5 s needs three threads, evenly loaded |

No function took over 0.45 cores. The load tool's readers are the likeliest limit, and the next thing to measure.
