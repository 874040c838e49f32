# BUG-3306: a stopped lane blocks other lanes' readers

2027-01-09. Severity: high. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** If all of a lane's replicas stop during an atomic or keyed append that it coordinates, that append's other shards cannot be read until it returns.

**How to avoid it.** Bring back one replica of the lane that the error names.

**How it showed.** An independent test of keys killed one lane's three nodes, of seven.

**Cause.** Only the coordinator can end a reservation. A reader could not tell a held end from a silent lane, so its error blamed the lane that was serving.

**Fix, of the error.** A head that has held a request for its end for 0.4 s says which lane it waits for, and the error names that one.

**Why the wait is left.** The coordinator may have committed the entry, and given it to a reader of its own shard, just before it stopped. Or it may have aborted, and said so to its client. The participant has the same log either way.
To abort breaks promise 3 in the first case, and to commit breaks promise 6 in the second. To read past the reservation lets the entry land behind a reader, against promise 2.

That argument does not cover a keyed append whose shards are all in one lane. That lane could decide, with the key's lane as its participant, and then only the key would wait. It would change whose stamp such an entry has, and how keys are logged. It was not tried.

Nor does it rule out a decision that a majority of the region holds, which would survive three nodes of seven. That is not built. A copy that is only sent on would not do, and the change needs all of these:

- The majority's copy is the decision. The coordinator neither gives the entry to a reader nor answers its client until that is synced, which adds a sync to every atomic and keyed append.
- A participant that finds no decision has a majority promise to take none, and only then aborts, as in Paxos Commit (Gray and Lamport, 2006).
- A node that returns with an old or empty disk has forgotten its promises, so it must not vote. After restarts the controller needs every node for that reason, and this would too.

**Tests.** `a_read_behind_an_undecided_append_names_the_lane_that_has_stopped`. `open_bug_a_stopped_lane_blocks_no_other_lanes_readers` and the script in [testing/reproductions](../testing/reproductions/list.txt) are expected to fail.
