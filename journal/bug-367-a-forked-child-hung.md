# BUG-367: A forked Python child could hang for ever

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** 3 of 31 children hung in `client = sennit.connect()`.

**The cause.** That drops the parent's client, whose destructor took the client's lock. One of the parent's threads may have held it at the fork, and that thread does not exist in the child.

**The fix.** A client knows the process that made it. In any other, no destructor of it or of its readers, writers, members or calls takes a lock. `context` raises there, as other calls do.

**The test.** `a_forked_child_drops_its_parents_client_without_its_lock`, which fails with mutant 567.

**The cost.** One `getpid` in each destructor.

**What is left.** A process with threads is never wholly safe to fork: `parking_lot` has a table of its own, whose locks a child could inherit. That has not been seen.

**Review.** An independent review ran the reproduction again, which was clean, and saw mutant 567 caught.
