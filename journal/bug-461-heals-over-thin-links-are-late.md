# BUG-461: heals over thin links missed their second

2027-01-02. Severity: medium (late). Status: fixed. Code: `HeadStart` in `shipping/sender.rs`.

**How it showed.** In the audit, on a quiet machine, entries flowed up to 1.35 s after a heal on links of 40 Mbit/s, and 2.07 s on one of 4 Mbit/s. Promise 9 allows 1 s.
In the simulator, the first entry took 4.5 s at 4 Mbit/s.

**Cause.** Each lane's feed used its first credit at once, 4 MiB in all. An epoch needs every lane, and the last lane's first epoch waited behind all that.

**Fix.** A new feed with a backlog of over a second sends its first four epochs, unbundled, and any more that fit in its share of 128 KiB. It sends the rest 0.2 s later, when the other lanes have begun too.

**Test.** `entries_flow_within_a_second_of_a_heal_on_a_thin_link` in `testing/sim/tests/sim/slow_heals.rs`, and mutant 661.

**Cost.** A large backlog ends up to 0.2 s later.

**What is left.** The link must carry those first epochs in time. Feeds that begin over 0.2 s apart still queue behind each other. The audit's scenarios were not run again.
