# BUG-362: with host names in the cluster file, a split could take a region down, or never heal

2027-01-02. Severity: high (outage). Status: fixed.

**How it showed.** On real processes, with a stand-in for the system's resolver. While the other regions' names timed out, a restarted node could not rejoin its own region. With lookups of
100 ms, nothing crossed in the minute after a heal.

**Cause.** Each dial looked its name up afresh, on four shared threads, and a link that is down dials eight times a second. A lookup cannot be cancelled, so they queued without bound.
The SDK did the same on its runtime's blocking threads. Neither could ever connect if a lookup took longer than a dial's 2 s.

**Fix.** `transport::Resolver`, for nodes and the SDK. A name has one lookup at a time, on a thread of its own, and at most four a second. A dial uses the last addresses that were
found, and waits only if there have never been any. Each client has its own resolver, so a forked child inherits no lookup.

**Tests.** `a_region_serves_though_its_names_resolve_slowly_and_anothers_never` in `crates/cli/tests/host_names.rs`, the tests in `resolver.rs`, and mutant 562.

**Cost.** After a name has moved, the dials until its next lookup ends go to the old address. A name that no longer resolves keeps its last address, where the callee's identity is still checked.

**What is left.** A lookup that never returns leaves its name at the last address until the process restarts. The system's resolver has timeouts of its own.

**Review.** An independent review reran both cases on real processes. With names that time out, the fix held. With slow names one heal took 17 s, on a machine with far more work than cores, and the
next took 1.1 s. The slow one was not traced.
