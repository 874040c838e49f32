# A new member fetches a large state before it joins

2027-01-08. Status: adopted. Code: `crates/protocol/src/lane/log/prefetch.rs`, `crates/protocol/src/control/placement/candidates.rs`, `crates/storage/src/store/install.rs`.
The bug is [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md).

A generation commits nothing until every member has the state. So a lane waited for the transfer, and the newcomer's other lanes for one large write of its log.

| Option | For and against |
|---|---|
| Fetch the state as an outsider, and on joining only the pages that changed | Under load nearly every page changes within a second ([332](332-states-beside-the-log.md)). Not built. |
| A member that does not count towards commits | Recovery rests on every member having every committed record. Not built. |
| Fetch the state, and then whole records from the disk | It copies entries that the newcomer does not owe, at the lane's full rate. Not built. |
| **Fetch the state, and then the records since without their entries** | Chosen. An outsider could already take committed states (H4), so safety gains no case. |

The controller tells a *candidate* to prefetch, and places it once it is level. Every member keeps the changes meanwhile, since any may be the next head. They keep nothing otherwise.
The state comes on the bulk channel, and goes to a file a MiB at a time. The log then names that file. A state of up to 1 MiB takes the old way, so an ordinary failover is as quick as before.

With five states of 5.9 MB, links of 2 MB/s and disks of 10 MB/s, every 100 ms has an answered append while a wiped node rejoins, or takes a drained one's lanes. Without the prefetch, an append waited 8.6 s.
The newcomer's log takes under 1 MB, where it took 29 MB.
On three real nodes of a debug build, with 20,000 names and states of 1.5 and 1.9 MB, a wiped node rejoined in a second. The longest append took 22 ms, and 12 ms before.

**The cost.** A lane that has lost a member takes appends on two replicas until the third is level, where it used to stop.

**Wrong guesses.** A record's changes do not stand alone: a decision refers to its entry. Three seeds in 13 now take 200 bytes for a large state, and they found that at once.
A candidate was first given a second for each part, as a member is. Nobody waits for it, so it has five.

**What still waits.** A lane that is short of `min_replicas`, a checkpoint on a disk that has no room for the file, and a node's first checkpoint. So `state_writes.rs` stays.
