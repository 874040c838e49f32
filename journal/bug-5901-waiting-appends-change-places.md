# BUG-5901: one session's waiting appends change places

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the Rust SDK and the Python package gathered 300 asyncio appends of 100 KB to one key. All were acknowledged, and the last one stored was version 137. Tiny entries were shuffled by a raise, and a named writer got `StaleNumber`. Rust's futures wait in the same code.

**Cause.** A call that waited had no place in any queue, so whichever was polled first took the room. That held for all four waits: for room, for a raise, for a topic's lookup, and for Tokio's cooperative budget.

**Fix.** A call takes a place in a FIFO queue when it first waits (`client/src/turns.rs`), and is submitted only from the front. A session has a queue for each shard, for entries and runs, and `try_submit` says "no room" while that has a waiter. A named writer has one queue, since its numbers must rise. Python's threads go through the same code. The lane's room still rotates among sessions.

| With | What happens |
|---|---|
| A raise | A topic's queues keep their count until all are empty, so a key that moves stays behind its earlier entries. |
| Growth, restores, overrules, new regions | The queues name no lane. |
| Trims, erasures | Nothing |
| A quota, a full disk, a lane that is down | The front call waits or fails as it did, and the next then goes. Lookups run before a call's turn, so their timeouts do not add up. |
| A cancelled call | It leaves the queue, and submits nothing. |

**Not chosen.** One queue for a session would let a dead lane hold up all of its shards (BUG-3307). A queue for each lane does not survive a raise or a split. Copying a waiting entry into the machine would end the backpressure.

**Cost.** One atomic load while nobody waits, which [does not show](960-where-the-fleets-time-goes.md#what-three-recent-fixes-cost) in a benchmark. Tasks that share a session and a shard go one at a time while any waits. A Rust future that has waited, and is then neither polled nor dropped, holds up its session's later entries for that shard. Calls that queue before their topic's first lookup share one queue until it empties.

**Test.** `appends_that_wait_keep_the_order_of_their_calls` in the processes' tests, `test_sharing.py`, and [`sdk/asyncio_appends_in_flight_change_places.py`](../testing/reproductions/sdk/asyncio_appends_in_flight_change_places.py).
