# BUG-396: appends can stop in a long split, or when two of four nodes crash

2027-01-02. Severity: high. Status: closed, as [two limits](../docs/reference/limits.md#limits-of-the-design). Its tests still show both.

**What happens.** If two of a region's four nodes crash at once, appends can stop until they return or are excluded. No fix is possible, since two nodes cannot tell that from a split.

**How to avoid it.** Give each region five nodes, which survive any two failures with the default numbers of replicas.

**What happens.** A region that is cut off refuses appends once its backlog takes a share of the disk: a quarter, with three regions. The rest is kept for the other regions' backlogs.

**How to avoid it.** Size the disks for the longest split, or use a bucket.

**How it showed.** With retention, a region that was cut off refused appends after 70 MB, on disks of 256 MiB. Two of four nodes that crashed at once stopped every lane.

## Two of four nodes

A controller of three has lost its majority if both were members, and forming another needs every node.

**Why no fix exists.** Suppose that A and B went on by themselves whenever C and D were silent, and C and D whenever A and B were. Cut the network between the pairs. Neither can tell that from two crashes, so both acknowledge appends to the
same shard, and neither sees the other's. That breaks the order within a region, and every guard. So of a pair and its complement only one may go on, and no design survives more than three of the six pairs. Three seats give exactly that.
A refused connection does not prove a crash, since a firewall can refuse one too. Only someone outside the four can know, which is what `sennit admin exclude` is for.

**What to do.** Give a region five nodes. Its controller then has five members, and every lane keeps a replica. `appends_go_on_whichever_two_of_five_or_six_nodes_fail` crashes, and also freezes, each pair of five and of six nodes. Every lane
takes an append within 3 s, and nothing is lost. Until the failed nodes' records are copied, some have only one copy.

## A long split

**Why no fix exists.** A region must keep each entry until every other has it, and disks are finite. So without a bucket, some length of split stops appends in any design.

**How soon they stop is a choice.** After the heal, every region stores every region's backlog, and a region that is cut off cannot know how much the others have taken. So Sennit gives each of *n* regions 1/(*n* + 1) of a disk,
and all of the backlogs fit at once. A design that freed space as it copied could allow more, and nothing here proves that none exists. [Our attempt at one](23-room-for-the-others.md) ran out of space with three regions, which then waited for each other for ever.

**What to do.** Size the disks for the longest split, or use a bucket, with which only what is not yet uploaded counts.

**The tests.** `testing/open_bugs/bug_396.py` and `open_bug_appends_go_on_whichever_two_of_four_nodes_crash` still show both. That [a full member now leaves](215-a-full-member-leaves.md) changes neither.

**Review.** An independent review found the proof for four nodes sound. In the simulator it crashed each pair of five nodes under load, at once and in turn, also in a region that had grown from four. Appends went on.
That takes the defaults of three replicas and `min_replicas = 2`. It withdrew a claim that no design could give a region over 1/*n* of a disk, which assumed that nothing is freed during a heal.
