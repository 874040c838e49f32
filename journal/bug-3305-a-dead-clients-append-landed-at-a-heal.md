# BUG-3305: a dead client's append landed whenever its link healed

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of dead clients cut one's link, let it send an append, and killed it. A successor waited 15 s, read to the end, and appended. At the heal, the old append was stored after that.

**Cause.** A kernel or proxy goes on sending for a dead process. Every limit counted from a request's arrival, and the late bytes themselves made the client seem alive.

**Fix.** A client pings every second. If a node has heard nothing on a connection for 1.5 s, it sends a `Challenge`, and turns away every request that would change anything until that is echoed. That also covers requests which waited for a paused node.
A ping carries its client's clock, and one that is on time ends the challenge too. Without that, a client that woke only for moments could append nothing, as the test of BUG-1860 showed.
Closing the connection would have ended a live client's reads and subscriptions after every pause.

**Cost.** A client's first change after a cut takes a retry. There are two new messages and a field, and nothing stored changes. A path that delays every byte, but never falls silent, is not detected.

**Test.** `a_request_that_was_held_up_is_carried_out_only_if_its_client_is_alive`, and mutant 3305.
