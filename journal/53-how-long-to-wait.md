# The failure timeout stays at 400 ms

2027-01-01. Status: in use. Code: `crates/protocol/src/control/health/failure_detector.rs`.
Repeat with `sennit bench testing/workloads/failover.toml`, on several machines.

**The problem.** `failure_timeout` is the least that a freeze can cost, so shorter looks better. But a node that is only
slow gets replaced too, and its replacement must fetch history through the same links.

We ran the same faults twice, on [48 noisy machines](460-the-figures-of-0.2.md#scale) at 2 million a second. Each figure is the longest
wait of a single-shard append, and then of a local reader, in one run.

| | 200 ms | 400 ms |
|---|---|---|
| Cut off | 0.67 s, 1.8 s | 0.56 s, 0.98 s |
| Power loss | 0.46 s, 0.87 s | 0.51 s, 0.98 s |
| Frozen | 0.64 s, 1.2 s | 0.54 s, 0.75 s |
| Killed | 0.33 s, 0.55 s | 1.1 s, 1.2 s |
| Healthy nodes replaced, from 10 s until the first fault | 4 in 23 s, and the controller lost its leader | 3 in 18 s |

At 1 s, and 3 million a second, 4 healthy nodes were replaced in 600 s.

**The wrong guess** was that halving the timeout would take 200 ms off each stall. The difference is lost in the noise:
on these machines a stall is mostly the queue that built up behind it. A kill does not use the timeout at all.

**The choice.** The default stays at 400 ms, which keeps a freeze under a second. On machines whose hosts take their
cores away, set 1 s: false failovers were twenty times rarer, at a higher load. We did not measure its stalls.
