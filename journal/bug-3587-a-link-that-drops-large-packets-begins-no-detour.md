# BUG-3587: a link that drops only large packets begins no detour

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If a link inside a region passes only small packets, as after a change of MTU, larger atomic and HTTP appends that must cross it time out. `status` names no problem.

**How to avoid it.** Give a region's links one MTU. Meanwhile, stop one of the two nodes.

**How it showed.** An independent test of [BUG-3580](bug-3580-a-cut-of-one-channel-began-no-detour.md)'s fix stalled each connection between two heads at its first read of over 1,400 bytes. Release 0.5.0 fails likewise.

**Cause, from reading.** Each new connection is greeted and acknowledged before it stalls. Nodes (`peer/dial.rs`) and clients (`connection.rs`) both take that for proof of the link.

**Remedy.** Not tried. Stalls that recur could count as a cut, but an overloaded node causes those too. A padded probe on each new connection would tell them apart, and would also show the heal.

**Test.** Its script in [testing/reproductions](../testing/reproductions/list.txt), which is expected to fail.
