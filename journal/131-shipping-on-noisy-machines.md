# Live shipping is paced by the log's own time, and the pacer learns its noise

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It corrects [88](88-one-scheduler.md). |
| Code | `crates/protocol/src/ship/sender.rs`, `crates/protocol/src/flow/pacer.rs` |
| Repeat | `sennit bench testing/workloads/kestrel.toml --cluster …` on [several machines](../docs/BENCHMARKS.md#several-machines) |

## The problem

The scheduler was built against the simulator and one machine. Its first run on separate machines was on 12 four-core VMs in three sites 150 ms
apart, at 600,000 appends a second. The links were about half used, and remote delivery still fell behind by half a second every second, to 8.7 s.
Two faults met.

**The pacer sat at its floor of 1 MiB a second.** These VMs share their hosts, and the delay that it measures is noisy with no queue of ours behind it.
We logged each reading for 17 s on six nodes, and counted the cuts that other rules would have made:

| Rule | Cuts a second, on the four noisier nodes |
|---|--:|
| Over 2 ms, and growing (as it was) | 3.5 to 9.3 |
| Over 2 ms for two ticks | 0.6 to 3.7 |
| Over 2 ms for five ticks | 0 to 0.7 |
| Over 4 ms | 0.5 to 1.5 |
| Over 8 ms | 0.2 to 0.5 |

By calculation, the rate can grow only if cuts come less than about twice a second.

**The guarantee for live shipping had a hole.** A feed could always send a quarter more than its stream grew by *on that node*. After a move, the
records that the other region needs next are on a former member, where the stream no longer grows. So they went at the pacer's floor.

## What was chosen

- **A feed may advance through its stream a quarter faster than the stream was written,** by the times in the records. That holds on any node, and
  keeps lanes level. It replaced three things: counting growth, passing that count along a ring of replicas, and a rule that finished an epoch unpaced after
  250 ms. With this alone, the same load's lag came back from 4 s to 0.4 s.
- **The target is five times the mean reading while class 4 is idle,** from 2 ms to 8. Waiting five ticks would have lengthened every real queue, and a
  fixed 8 ms would have cost quiet machines their latency. Afterwards the nodes' median rates were 24 to 57 MB/s, where they had been 1 to 15 on most.

The machines also showed a region that was short of CPU setting most of its nodes aside, and crowding the rest. Nodes that hold up a lane are still
dropped from it. But once more than a quarter are set aside, the others among them keep their lanes.
