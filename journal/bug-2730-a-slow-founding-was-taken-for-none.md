# BUG-2730: a slow founding was taken for none

2027-01-08. Severity: low. Status: fixed.

**How it showed.** In seed 85046585, appends were refused with "all of the region's data folders are empty; … run `sennit admin found`", 3 s after that command was given. None was stored, so nothing was lost.

**Cause.** A founding takes two rounds of promises, and each waits for every node's disk. One disk took a second for each fsync. All nodes said `Unfounded` meanwhile, and a client gives up after three such pings.
The simulator excuses that refusal if each of the client's lines has said it for a second. Here a fault had made a line to a spare machine, which said nothing.

**Fix.** The node that gathers the promises reports no outage, so clients wait until their timeout. If the nodes cannot hear each other, no founding begins, and the refusal stands.

**Test.** `a_client_waits_for_a_founding_that_a_slow_disk_holds_up`, and mutant 2730.
