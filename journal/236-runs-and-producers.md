# A run is one of the client's own batches, and producers have a second table

**The problem.** A Kafka client computes `base_offset + i`, and may retry a batch through any broker. In a trial gateway, 536 of 1,719 batches got other entries inside them, and without deduplication 36,787 of 300,000 records repeated.

## Deduplication

The first design was a third kind of sequence, with each producer and shard as a writer. The client would then need a window, retries and congestion control for each of those, and would have to take serials from its caller.
Instead a run travels as a batch of the client's own writer, and carries the producer's numbers, much as an atomic append carries an idempotency key. The lane checks them in a second table.
The client gains no state, and plain batches are unchanged. The price is a second change in the record for each such run.

- A row keeps how many numbers before the next are known to be appended. A forgotten producer may begin anywhere, so an earlier number may never have been appended. Calling it a repeat would acknowledge a lost run.
- "May have been forgotten" compares ids, and not times, so no two clocks are compared.
- The table forgets only when it is full, which keeps the check of a first number in force for as long as it can.

Idle time was first the head's monotonic time since it opened. Seed 36 leapt that clock with a full table, and a repeat was appended twice. It now counts bounded steps, as the key clock does.

## The offset

| Option | Cost for each run |
|---|---|
| The receipt has the epoch vector, and the client counts at both ends | A round trip, and two scans of the shard's chunk. That is quadratic in the runs of a record. |
| **The head counts local entries as it stamps the run** | No scan, and in one region no round trip. |

The second is right only if no reservation is open on the shard, since an atomic entry could still be stamped before the run or inside it. Then, and for a repeat, the client counts at both ends.

The head at first counted remote entries in its own lane. With a stagger they are in another, so it found none. The scripts had no stagger and passed. Seed 6 gave offset 6 where the truth was 11.
Now the head says which origins it could not count. The client asks their lanes, and keeps the answer for as long as the epoch vector stays the same.
