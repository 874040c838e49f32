# BUG-4611: an old disk passed for erased

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** An erasure finished. A node then returned with a disk from before it, and could reach no other node, though clients could reach it.
`status` showed the node as up, and said "erased from every node's files", for as long as that lasted. The node's log file had the entries. [The promise](../docs/PROMISES.md) covers every node that answers. No release had it.

**Cause.** The epoch lane's head works out what an erasure waits for from the inventories that it has. Once the erasure has finished, a silent node does not count against it. But a node that is silent to the head may still answer `status`.
A node that had only just restarted had the same window, until its first inventory arrived.

**Fix.** The head's report names the region's purge, and each node's report names the one that its disk has finished. `status` also waits for each member whose report has another.

**Limit.** A node that is down cannot say what its disk has. `status` says that the cluster is not healthy, and waits again once it answers.

**Tests.** `an_old_disk_that_only_clients_can_reach_is_waited_for`, and `testing/reproductions/ledgers/an_old_disk_passes_for_erased.py`.
