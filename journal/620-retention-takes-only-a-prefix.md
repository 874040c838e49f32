# Retention takes only a prefix

2027-01-10. Status: built, in [`prefix.rs`](../crates/protocol/src/region/epoch/prefix.rs). It is invariant T12.

## The problem

A region keeps what another has yet to admit. If it drops the remote entries among those, a read from `oldest` has holes ([BUG-3155](bug-3155-a-read-from-oldest-had-holes.md)).
0.6.0 kept them, but gave up after five futile checks, and whenever the backlog was older than the 64 admissions in the epoch lane's state.

## The options

| Option | Outcome |
|---|---|
| Delete both exceptions | With a steady lag of over 64 admissions, remote entries never expire. |
| Remember one older admission, and wait until that is shipped | The first version left holes, since local entries did not stop at that admission. From reading, the correction frees in steps as long as the lag, and a new head frees nothing until the whole backlog has crossed. |
| **Read the older admissions from the lane's log,** as the horizon by size does | Exact, with no new state. A new head goes on from what the last check committed. It reads only while the backlog is older than the state. |

The lanes used to get the lower of what is shipped and what was checked. That is no prefix while a new region copies history, since it has admitted less than was checked long ago. They now get the lower of the present prefix and the checked one.

## Can two full regions wait for each other?

That fear was the reason for the exceptions. Say that `e` is east's first entry which far lacks, `f` is far's first which east lacks, and `e` was written first. Far keeps its own backlog, and the entries from east that it admitted after `f`.
Those come before `e`, so they were all in east's backlog when `f` was written. So far keeps at most one backlog of each region, which is what the shares of a disk leave room for. It can copy `e`, and east's prefix moves on.

The argument needs an exact prefix, which is why the second option was not taken. It also needs disks of like sizes, so BUG-3741 stands. It is from reading: the scripts of full disks pass, and none was added.

## The cost

A region keeps remote entries for as long as another is behind, as it does in a split. So one region that admits nothing can fill the others' disks with its own entries, and not only with theirs.
