# BUG-1844: the ledger's brief workers trimmed nothing on a starved machine

2027-01-08. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** On an overloaded machine, a region may go without trims behind its snapshots if its state machines each live for only a few updates. Its disks then keep more than they need.

**How to avoid it.** Keep one replica running in each region, or call `save_snapshot` there.

**How it showed.** `no_account_is_overdrawn_while_workers_and_nodes_are_killed_and_the_regions_split` failed once with "nothing was trimmed", at a load average of over 100 on 32 cores.
No account was overdrawn, and that region's balances were right. That is the symptom of [BUG-600](bug-600-brief-replicas-never-trimmed.md).

**The cause is not known.** It may be the limit that BUG-600 left, or new since 0.4.0. Two more runs were stopped after 130 s, before they got that far. The test now names the region, and what its read gave.
