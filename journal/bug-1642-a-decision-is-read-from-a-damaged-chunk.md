# BUG-1642: a restart reads an atomic append's entry from a damaged chunk

2027-01-08. Severity: high. Status: **open**. It probably came with the fix of [BUG-1500](bug-1500-recent-damage-on-every-replica-stops-a-lane.md), which was in no release.

**Kind.** Lost data and wrong answers.

**What happens.** If a disk damages a recent atomic append's entry, its node can refuse to start. From reading, if only the payload is damaged, the node could later pass it on to the append's other lanes. This has a seed, and no script.

**How to avoid it.** Start a node whose disk has damage on an empty one.

**How it showed.** In seed 1116, a node had bits flipped, crashed, and could not start: `Log::recover` failed with "a decision's entry is not in its record".

**The likely cause,** from that message and from reading. `ItemHeader::salvage` lets a record with damaged chunks count for its lane's state, since its changes are intact. But `DecideInPlace` is a change that takes its entry
from the record's chunks, and `atomic_entries` does not check their sums.

**What is left.** All of it. An open decision must not be taken from a damaged chunk. A replica that has one must get its lane's state from another.
