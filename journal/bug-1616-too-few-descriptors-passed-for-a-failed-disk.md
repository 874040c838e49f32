# BUG-1616: a node that ran out of file descriptors exited, and blamed its disk

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** With `max_clients` above the limit on open files, clients took every descriptor. The next segment could not be created, and the node stopped.

**The cause.** Every error from opening a file counted as the disk's. Only the default of `max_clients` heeded the limit, and HTTP's inner clients were not counted at all.

**The fix.** Callers cannot take the last fifth of the descriptors. The disk waits out a shortage. See [243](243-a-stalled-log-and-a-shortage-of-files.md).

**The tests.** `clients_that_outnumber_the_nodes_files_leave_some_for_its_disk` and `a_node_that_can_open_no_file_for_a_while_waits_and_does_not_blame_its_disk`.
