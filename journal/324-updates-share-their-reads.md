# 324: A state machine's updates share their reads

2027-01-08. Status: in use. Code: `crates/client/src/recipes/state_machine/shared.rs`.

## The problem

An update is an append between two reads to the end, and it held its replica throughout. So a process made about 100 a second, however many keys it had.

## Options

These were reasoned about, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| Decide from the state as it is, and let the guard find out | An update that appends nothing has no guard, so "sold out" could come from an old state. |
| A task in the background that applies entries | Python runs callbacks only on the thread that waits, and the state would change between calls. |
| One fair mutex, released for the append | Each update would take it twice, at a turn of the event loop for each. |
| **Whoever finds nobody reading reads for all that wait, and decisions share a read lock** | A call may wait for two reads. |

Another task may now apply an update's entry while that update is still asking what became of it. So the replica notes each entry whose append is under way, and not only during that update's own reads.
Updates of one key take turns in the process. Otherwise all but one would conflict in each round.

## Measured

`python/benches/updates.py`, in two runs. The package was built **without optimization**. It shared three cores with three nodes, on a machine with twice as much work as cores.

| Callers | Updates a second |
|---|--:|
| 1 thread, which is all that was allowed before | 46 and 33 |
| 256 threads | 590 and 769 |
| 512 tasks | 2,134 and 2,319 |

The target of 5,000 has not been shown. That needs a release build on a quiet machine.
