# BUG-4412: a wait for a core passed for a slow disk, and held up a catch-up

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** A weak VM stored 35 MB/s of copies with 34 MB waiting, on a kind of disk that takes 1.5 GB/s. Its region had not caught up after 23 s.

**Cause.** The window for copies shrinks when writes take longer. They were timed by the server's thread, with its waits for a core, which no smaller window shortens. So it fell to its least.

**Fix.** The disk's thread times each write. A fixed floor of 8 MB had also helped, from 12.6 s to 10.1 s, but would hurt slow disks. A disk thread that is itself stopped in a write still counts that time.

**Test.** `a_node_that_waits_for_a_core_does_not_slow_a_catch_up` in `testing/sim/tests/sim/pacing.rs`. Its 100 MB took 4.2 s, and now take 1.0 s, beside 0.8 s with no waits.
