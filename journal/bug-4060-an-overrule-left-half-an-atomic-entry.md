# BUG-4060: an overrule left half of an atomic entry, and told nobody

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** A transfer was appended to two shards, and the disks of one's lane went back in time. After the overrule, a reader of that shard got neither the transfer nor an error. A withdrawal that had been checked before the transfer passed its guard.

**Cause.** An overrule told only those clients that had seen a lost record. The lane lost its tags with its entries, and nothing compared it with the other lanes.

**Fix.** A8, in `lane/head/lost_copies.rs`. Such a shard gets a gap, and forgets its tags up to that. [Entry 616](616-gaps-after-an-overrule.md) has the design.

**A relative.** If the overruled lane was the coordinator, one participant could have the decision while another was later told to abort. That left half an entry on lanes that had lost nothing. The second participant now writes a gap.

**Tests.** Four scripts in `overruled_lanes.rs`, `restores/an_overrule_leaves_half_an_atomic_append.py`, and mutant 4060.
