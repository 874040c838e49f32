# BUG-1723: a damaged atomic entry can keep a node from starting

2027-01-08. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A node stops while an atomic append is decided but unfinished, and its disk damages the entries of that record. The node then refuses to start, and says that the lane's state cannot be read. The lane's other replicas still have the entry.

**How to avoid it.** Start the node with an empty data folder, as after a lost disk. It catches up from the others.

## Cause

`LogReplay::commit` salvages a committed record whose chunks are damaged, by keeping its header and changes with no chunks. A change `DecideInPlace` takes its entry from those chunks.
If that decision may still be open at the log's tip, `OpenAgreements::apply_batch` fails with "a decision's entry is not in its record", and `Log::recover` turns that into `OpenError::State`. Salvaging came with the fix of BUG-1500, so 0.4.0 does not have this bug.

Dropping the decision is no fix: as head, the node would then abort an append that was committed. The replica must instead count as lacking that record, and take the lane's state from its head.

## How it was found

A random seed with `BitFlip`, `SilentCrash` and a surge of tags failed with "whatever passes its checksum decodes: State(Lane(1))". There is no script yet. One would drop a coordinator's steps once it has decided,
spoil the entry on one of its replicas, and restart that replica.
