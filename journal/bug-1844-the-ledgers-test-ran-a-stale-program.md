# BUG-1844: the ledger's test ran a stale program, which trimmed nothing

2027-01-08. Severity: low. Status: **fixed**. It was in the tests alone.

**How it showed.** `no_account_is_overdrawn_while_workers_and_nodes_are_killed_and_the_regions_split` failed with "nothing was trimmed", at a load average of over 100 on 32 cores.
No account was overdrawn, and that region's balances were right. That is the symptom of [BUG-600](bug-600-brief-replicas-never-trimmed.md).

**The cause.** The test runs `target/debug/ledger`, which is another package's, so `cargo test --workspace --test processes` does not rebuild it. The failing tree's was built five minutes before
502caea9 added a field to the nodes' reports, within the unreleased version 6. That worker still connected and paid. A trim also reads reports, to hear from the other regions, which is by all signs the step that failed.
CI builds every program first, and releases differ in their version numbers, so neither can meet this.

| Worker, with the same nodes and test, at a load average of 80 to 160 | Runs | Outcome |
|---|---|---|
| The stale one, from the tree that failed | 1 | "nothing was trimmed in east" |
| Built afresh, with a line logged for each save and trim | 6 | All passed. In the two that were counted, each region finished 52 to 102 trims. |

An earlier failure that day, in another tree, could not be examined. The reports had changed several times before it too.

**The fix.** Both tests that run the example refuse one that is older than the sources of the wire format, and say how to rebuild it. They do not run cargo themselves, since CI runs them beside other builds. The test's limits and workload are unchanged.

**Wrong guesses.** Load: with six copies of the test on eight cores, two gave up waiting for payments, which is another failure, and the rest were stopped. A change since 0.4.0: the code that decides when to save and trim is the same.
A region that never gets to raise its floor: that can happen ([BUG-1845](bug-1845-brief-replicas-trim-nothing-behind-another-regions-snapshots.md)), but each region raised its own many times in the two runs that were read.
