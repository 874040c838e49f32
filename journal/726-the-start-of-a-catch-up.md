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
