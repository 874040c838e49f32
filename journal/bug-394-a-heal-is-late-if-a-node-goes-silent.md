# BUG-394: a heal missed its second if a node went silent as the link returned

2027-01-02. Severity: medium (late). Status: fixed. Code: `shipping/mirror.rs`, and `forward_pull` in `shipping/sender.rs`.

**How it showed.** Entries flowed after 1.3 to 1.9 s on real processes, and 1.3 to 1.4 s in the simulator. The 5 s for a backlog held.

**Causes.** For 0.4 s after a region came back, a gateway knew only one source in it, and then waited 0.35 s before it asked the others. And once the failed node's lanes had moved, a new member that lacked the
backlog forwarded the pull to any holder. That could be the failed node, whose inventory lasts 1.6 s.

**Fix.** As soon as the origin is back, a gateway asks all of the lane's replicas there what they have. It turns to one if the usual source has not answered 0.1 s after that one did.
A pull is forwarded to a holder that still has lanes, if there is one. The test's four heals now take 0.6 to 0.7 s.

**Tests.** `entries_flow_within_a_second_of_a_heal_though_a_node_goes_silent` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 594.
One seed in sixteen now times two heals, each with a node that crashes, falls silent, freezes or fills its disk (`testing/sim/src/heals.rs`).

**Cost.** A few more probes in each heal. If the usual source's link comes back over 0.1 s after another's, the first records cross twice.

**Review.** An independent review narrowed the seeds' check. It had passed over any append that failed, and now does so only for `DiskFull` in the region whose disk it filled.
