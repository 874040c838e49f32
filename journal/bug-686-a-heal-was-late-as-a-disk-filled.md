# BUG-686: a region with no spare node gets no remote entries while one disk is full

2027-01-03. Severity: low. Status: **fixed**.

**How it showed.** In seed 73006985 of `42e112ec`, something else took the last byte of a disk in a region of three nodes, at the moment of a heal. A second later that region had none of the other's entries.
Seeds 74002985, 74004601 and 74004649 failed in the same way, each with a full disk in a region of three.

**The cause.** A node that has used half of its reserve stores no copies, and an epoch is admitted only once every member has it. A full member leaves a lane only when another node can take its seat.
So the heal has no part in it: such a region admits nothing until that disk has room. Its appends are refused meanwhile, and `status` says `DISK FULL`.

Most seeds miss this, because their reserve is smaller than the ballast. The first write that fails gives the ballast up, and the node has room again. Here the log had taken room ahead of its writes, so none failed before the disk was measured.
The default reserve is far larger than the ballast.

**The fix.** A full member now leaves its lanes as a dead one does, if `min_replicas` nodes have room ([215](215-a-full-member-leaves.md)). Lanes then take appends on two replicas, where they refused them.

**The tests.** `a_heal_is_on_time_though_a_disk_is_full_in_a_region_with_no_spare_node`, in which an entry waited 15 s, `a_full_member_leaves_with_no_spare_node_and_returns_when_it_has_room`, and mutant 1641.
