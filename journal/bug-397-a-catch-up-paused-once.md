# BUG-397: a catch-up paused for 12 s, once

2027-01-02. Severity: medium. Status: fixed, by replacing the code. It was never reproduced.

**How it showed.** On links of 100 Mbit/s with 400 MB to cross, a second, short cut came during the catch-up, and then a node froze for 10 s. It finished in the time that the links allowed.

**The search.** In the simulator, 200 MB crossed one link of 100 Mbit/s, with two or three regions of four nodes, and 16 lanes. A cut of 0.2 to 2 s came at a random moment, and then a random node at either end froze for 10 s.

| Code | Seeds | Longest wait for the next entry | Whole catch-up, where the link needs 16 s |
|---|--:|--:|--:|
| Before the fixes of BUG-392 to BUG-395 | 10 | 2.7 s | 18.5 to 25.6 s |
| After them | 15 | 2.4 s | 18.3 to 26.8 s |

So nothing shows that those fixes cured it. The search had no local load, and the simulator has no TCP.

**Cause.** Not known. Since the catch-up ended on time, the link was probably busy throughout. An epoch needs every lane, so one lane that falls behind the others would look like this.

**Test.** `a_second_cut_and_a_frozen_node_do_not_pause_a_long_catch_up` in `testing/sim/tests/sim/slow_heals.rs` keeps two such cases. It passes, so no test shows the bug.

**Why it is closed.** Each feed then had its own window, so one lane could starve. That code is gone: all feeds between two nodes [share a window](291-one-window-for-each-pair.md), and the oldest epoch goes first.
We repeated the case on real nodes of a9c94f46, with 400 MB, 100 Mbit/s, a second cut of 1 s, and then a node frozen for 10 s at one end or the other.
Each of the two runs had just one second in which no remote entry was delivered, once the flow had begun. They took 35 and 38 s, where the link needs 33.
