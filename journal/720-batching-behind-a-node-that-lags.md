# 720: Batching behind a node that lags

2027-01-10. Status: in use. Code: `protocol/src/flow/input_lag.rs`, and `machine/append/{in_flight,lane_writer,congestion_window}.rs` in `client`.

## The problem

A request costs the engines about 10 µs, and an entry in a batch 2.5. A client kept eight batches in flight to each lane, however small, and its window counted only bytes and stopped at 16 KiB.
So an overloaded node got tiny requests, dropped those that had waited a second, and got them all again. On starved nodes, up to 99 in 100 were answered with `Retry`.

## The design

| Rule | Why |
|---|---|
| Each receipt says how long requests wait for the engine, once that has been over two intervals for 32 ms. | A prototype held batches behind any answer that took 12 ms, and so behind a slow disk too. |
| **Hold:** after such a receipt, or `Crowded`, a lane gets one batch at a time for 250 ms. Full batches still go. | The batch grows with the round trip, so lateness makes entries cheaper. |
| **Cut:** a lag of 30 ms cuts the window, and that of atomic appends in proportion to the lag. A batch counts 2 KiB more than its bytes, and the window can fall to one request. | Atomic and conditional appends cannot share a request. To hold them saves no work, so it is only to keep queues short of the timeouts. |
| **Probe:** after `Retry`, only the oldest is sent, and the rest follow its answer. | A head that turns everything away gets one request, and not a window. |

The oldest atomic append may be waiting for a dead lane. So the others also follow if the head turns nothing away for two of the waits that follow a `Retry`.

## What each gains

In the simulator, `overload.rs` has 100 clients offer 36 appends a millisecond for 2 s, to three nodes that can take about 12 requests.

| Appends | Rules | Acknowledged a millisecond | Requests | `Retry` |
|---|---|--:|--:|--:|
| Plain | None | 32.7 | 29,100 | 0 |
| | Cut and probe | 32.9 | 29,200 | 0 |
| | All | 35.4 | 20,900 | 0 |
| Atomic | None | 1.3, and some timed out | 71,700 | 20,030 |
| | Probe | 1.3, and some timed out | 70,100 | 20,030 |
| | Cut by a third, from a lag of 100 ms | 2.2, and it failed | 28,900 | |
| | From 50 ms | 9.4 | 23,700 | 0 |
| | From 30 ms | 9.8 | 22,800 | 0 |
| | **From 30 ms, and in proportion** | **10.1** | 22,600 | 0 |
| Tagged, on one lane | None | 11.2 | 25,800 | 0 |
| | All | 11.0 | 23,500 | 0 |

Offered 12 a millisecond, the nodes took 11.4 atomic appends, or 11.9 tagged ones. Harder cuts took only 8.9 to 9.4 atomic appends.
The threshold was chosen on this script, and no real run has confirmed it. The rows for plain appends, and the runs below, had it at 50 ms.

**The probe gains nothing measurable there.** The cut prevents the storm, and the probe bounds one that begins anyway.

With real processes, three nodes of one thread shared one core, in an unoptimised build on a busy host. 200 clients offered 150,000 a second for 4 s. Two runs each, in turn:

| | Append p50, ms | p99 | Atomic p99 | Acknowledged in the first second |
|---|---|---|---|---|
| None of the three | 485; 782 | 1,737; 1,851 | 2,228; 3,555 | 66,000; 29,000 |
| All | 152; 220 | 313; 586 | 522; 1,008 | 126,000; 121,000 |

Both sides there have the fixed cost and the lower floor.

**Batching clients still miss the target.** With the first form of these rules, one run of `overload.toml` with three lanes took 3.67 million a second, which was 80% of its peak. Before them, on another host, it took 3.53 million.

## Wrong guesses

- **That the last receipt could say whether to hold.** That gained nothing on real nodes: p99 was 1.1 to 3.2 s with it, and 0.6 to 3.3 s without.
  A trace showed the engine's queue empty whenever the node waited for a follower, so clients let go within a round trip.
- **That the queue is in front of the engine.** Starved followers commit slowly, so the standing queue was at the heads, and about half of the appends were called `Crowded`. That now holds batches too.
- **That batches' windows should fall as fast as atomic ones.** A batch is at most half of its window, so that made requests smaller: 32.3 a millisecond, against 34.8 with no cut.

## What is left

- The lag leaves out the time in the kernel's buffers, and a client's own lateness.
- A timeout still sends the whole window again.
- No window falls below one request, so the queue can be as long as clients times lanes.
