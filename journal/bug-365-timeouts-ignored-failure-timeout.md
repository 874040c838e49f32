# BUG-365: with a `failure_timeout` of 2 s or more, a member that could not join was never dropped

2027-01-02. Severity: high (outage). Status: fixed.

**How it showed.** In the simulator, with a `failure_timeout` of 2 s, one hung disk and one restart left no lane serving. On disks whose syncs took 2.1 s no
lane failed over, and at 1.5 s no atomic append was decided, though `failure_timeout` was a minute.

**Cause.** Several timeouts were chosen for the default of 0.4 s, and were fixed. A generation was replaced after 2 s by one with the same members, so its head
never got as far as complaining.

**Fix.** `Tuning::scaled` lengthens a timeout in proportion to a `failure_timeout` above the default. We went through `timeouts.rs` for every wait that must
outlast an fsync or a complaint:

| Timeouts | What was done |
|---|---|
| A generation's opening, a repeated complaint, a probe of a node that is set aside | Scaled. |
| An atomic attempt, its wait for a tag, and a read's wait for its reservation | Scaled. [BUG-351](bug-351-a-dead-clients-append-was-made-late.md) keeps promise 7 meanwhile. |
| A silent member's seat in the controller | At least `failure_timeout`. |
| An append's wait in a queue, and a voucher's word | Unchanged, since promises rest on them. |
| Seals, inventories, pulls and other regions' pings | Unchanged, since their answers wait for no fsync. |

**Tests.** The last four of `testing/sim/tests/sim/timeouts.rs`, one of which tries seven values from 100 ms to a minute, and mutants 565.

**Cost.** None at the default. Above it, a head that is alive and cannot open its lane is passed over after five failure timeouts, and a silent lane can hold up the
readers of an atomic append's other lanes for one.

**Review.** An independent review ran contending atomic appends with a `failure_timeout` of 10 s, on disks that took up to 1.3 s to sync, and the fix held. A later one showed that such disks kept surplus copies ([BUG-591](bug-591-slow-syncs-kept-surplus-copies.md)).
