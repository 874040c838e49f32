# BUG-3781: clients that had seen an overruled lane's lost entries were not told

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of overrules, a lane lost 50 deposits while the controller kept its majority. A running state machine kept its balance of 50, and its checked withdrawal took the log's to -50.
Snapshots, bookmarks and contexts of the lost entries were accepted.

**Cause.** A client checked its history only under a new controller, and trusted every anchor of the present one. But an overrule forks a lane under the same controller.

**Fix.** With its routes, a node sends each lane's last overrule. A client that hears of one checks its history, as after a cold start. It also has the region verify each anchor, and each signed position, from before an overrule of its lane.

**A wrong guess.** Listing the epoch lane too stopped clients that had lost nothing, since it has no entries.

**Cost.** One round trip for each older bookmark or context. A client that saw a lost entry fails with `RolledBack`, and a group or snapshot whose place is among them fails until it is reset.

**Test.** `clients_bookmarks_and_contexts_that_saw_the_lost_entries_are_told`. Mutant 3781.
