# Atomic appends fill a batch interval by their count

2027-01-01. Status: adopted. Code: `crates/protocol/src/flow/interval.rs`. Repeat with `sennit bench` on `conditional.toml`, `conditional-one-tag.toml`,
`only-atomics.toml` and `cost-1m.toml`, in `testing/workloads/targets`.

## The problem

At 100,000 a second, conditional appends [missed](93-guards-lock-lanes-in-order.md) their p99 of 25 ms. The slowest take four commits, and each waits for a batch interval.

An interval [ends early](91-batch-once-at-the-head.md) once it has about a millisecond of work, since a longer one saves little more. It judged the work by bytes. But a
conditional append takes about 35 µs over all of its replicas and lanes, whatever its size. So these intervals had over 2 ms of work, and still lasted the full 4 ms.

## Options

| Option | Why not |
|---|---|
| A shorter `tuning.round` | It costs CPU for plain appends, which are the common case. |
| Write steps of agreement at once | At 10,000 a second that is a record in nearly every round, and so no batching. |
| Add a weight for each atomic append to the bytes | It would also shorten the intervals of `cost-1m`, with its 2% of atomic appends, by a quarter. |
| **End the interval at 384 KiB or at 40 atomic appends, whichever is first** | It is one more constant. A node in `cost-1m` gets about ten in an interval, so that does not change. |

Only the last was built, and only with 40.

## Figures

Six nodes on a 32-core VM (AMD EPYC), with default settings and logs on tmpfs. Each cell has three runs, taken alternately, of 6 s after 6 s of warm-up.

| | Target | By bytes alone | With the count |
|---|---|---|---|
| `conditional`, p99 (ms) | 25 | 30.1, 27.9, 25.2 | 24.8, 23.9, 24.1 |
| Its server cores | | 3.6, 3.4, 3.0 | 3.6, 3.6, 3.5 |
| `only-atomics`, p99 (ms) | 25 | 60.7, 41.2, 39.4 | 61.2, 36.9, 48.1 |
| Its server cores | | 7.6, 6.9, 7.2 | 7.6, 7.6, 7.6 |
| `conditional-one-tag`, winners a second | steady | 65, 82, 76 | |
| Its longest gap between winners (ms) | | 30, 29, 24 | |

The target is met with little to spare. `only-atomics` gains nothing, and may cost 5% more CPU.

## Did the new features slow plain appends?

The same session ran `cost-1m` on commit c26ff721, the last before conditional appends, topics and trims, and on the code just before this change.

| | Before the features | With them |
|---|---|---|
| Server cores | 8.5, 8.0, 8.3 | 4.5, 4.3, 3.9 |
| Append p99 (ms) | 11.9, 10.0, 8.7 | 68.6, 10.8, 10.4 |

Batching came in between, and halved the CPU, so this does not isolate the features. In the run with 68.6 ms, the VM waited for its host's CPUs twenty times as long as in the other two.

## Conditional appends afterwards

Six nodes on a 32-core VM, with logs in memory, took 100,000 a second with a p99 of 24 to 25 ms. With 100 clients on one tag, about 75 won each second, and at most 30 ms apart.
