# 655: Prefetching in the SDK and the benchmark's tails

2027-01-10. Status: in use. Code: [`wire/src/prefetch.rs`](../crates/wire/src/prefetch.rs), [`client/src/machine/page.rs`](../crates/client/src/machine/page.rs) and [`lane_writer.rs`](../crates/client/src/machine/append/lane_writer.rs).

## The problem

At 3 million appends a second on one machine, the load took 11 to 12 of the 32 cores, and the servers then waited for a CPU. Its largest costs were where an entry's memory is first touched:
1.31 cores in the tails' check of payloads, 0.72 in joining a batch, and 0.44 in decoding pages. Each waits for one cache miss at a time, so the limit was memory's latency and not its bandwidth.

## What changed

| Where | Change |
|---|---|
| Decoding a page | It asks for the bytes 2 KiB ahead. A whole lane's ticks are nearly consecutive, so they get a pigeonhole sort. Sparse or repeated ticks are compared as before. |
| Joining a batch | It asks for the next entry's lines, and sizes the list of sessions by the last batch's. |
| The benchmark's tails | They ask for the entry six places ahead. |

The instruction comes from `safe_arch`, which has no dependencies, so the workspace needs no unsafe code for it. On other processors than x86-64 the hints do nothing.
Plain loads would need no library, but one that misses holds up the instructions behind it. They were not tried.

## What it gains

Runs of 4 s, in turn, with three regions and three lanes on tmpfs. The three changes were timed only together.

| The load's cores | At 2 million a second | At 3 million |
|---|---|---|
| Without | 7.3, 7.1 | 12.1, 12.0, 12.2 |
| With | 6.9, 6.8 | 11.0, 10.8, 11.0 |

The check of payloads fell from 1.31 cores to 0.47. So most of the gain is the benchmark's own, and **the SDK's share is about a third.** An application's loop over a batch can do the same.
At 3 million the machine was at its edge: one run of three fell behind with the change, and two without.

The prototype also prefetched sessions, for the generator and at each receipt. That would need a public method whose only user is the benchmark, so it was left out.
