# Histories are compared by ancestry, and never by number

2027-01-02. Status: in use. It follows [87](87-restored-regions.md). Code: `protocol/src/state/ancestry.rs`, `state/successions.rs`, `controller/divergence.rs`
and `client/src/machine/follow.rs`. Repeat with `cargo test -p sennit-sim --test histories`.

## The problem

Outside testing found four failures with one cause: we took a higher controller epoch for a descendant.

- An excluded node returned from a branch that had formed more controllers. Its map won, every lane stopped, and `status` said to wipe the two nodes that had been serving.
- A node of another region returned with a copy of a lost history. That copy's controller epoch was higher than the admitted one, so it passed for the future.
- A guard from a bare stamp, and a bookmark that had delivered nothing, named no history at all.

Our scripts found three more. A returning node showed clients a clock of the lost history, and all their later appends were refused. A node that had diverged
was still given the lane, as its head even. And a joined bookmark was verified only by its newest part.

## Between a region's nodes

The map lists its controller epoch's ancestors, as PostgreSQL's timeline history does, and each heartbeat carries that list. Two nodes have diverged if the
higher does not descend from the newest controller epoch in which the lower has committed a record. The options were compared by argument:

| What a diverged node does | Why, or why not |
|---|---|
| It takes the serving map, and each lane finds the difference | Generations are compared by number in a dozen places. Each would have needed its own fix, and the next would be missed. |
| The majority's history wins | Nodes that return one by one would switch a serving region to the other history, and nobody would have chosen that. |
| Every node stops | It is safe, but one stale machine that is switched on stops a healthy region. |
| **It is kept out whole. A side that has a leader goes on, and otherwise all stop.** | Numbers are then only ever compared within one line of descent, where they are right. |

Any branch that is not an ancestor could have counted as diverged. But a power cut can end a controller whose map only one disk has, and that node must rejoin
by itself. So only a branch that has committed a record counts.

A history can also fork inside one controller epoch, at the map that a new controller inherits. Numbers do order those, so each lane still finds that
for itself. The node then asks for no lanes. It has taken the serving map by then, so to read its own entries an operator must overrule its lanes on a copy.

## Between regions

A copy of a remote stream has no map, but it passes from one controller epoch to the next at known indexes. Lanes already logged the admitted ones. Each node now
saves those that its own copy has passed, which costs one write for each power cut of another region. Two copies are of one history if their lists merge in order.

We first meant to treat the lane's list as complete, and to accuse any copy that it lacked. A torn write can lose an entry of the list, and a sound node would
then have been accused. So only facts that contradict each other count.

## In clients

A bookmark's anchor now covers where its reader began, as well as what it delivered. The answer to `End` gives the head's copies' ends for that. `guard_on` took a bare
stamp, and is gone: a fence reads its own claim, and guards from that bookmark.

A start that another region has yet to copy cannot be verified there. To wait would block the reader in a split. So the reader opens, and opens again if the copy
passes to another controller epoch before it has reached that start.

## What is left

A read from a stamp or a time names a place in whichever history the region has. Sibling controller epochs differ by 16 random bits.
