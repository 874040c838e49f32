# BUG-4121: a state machine in two regions sold one seat twice

2027-01-10. Severity: high. Status: fixed.

**How it showed.** The first example of `docs/SNAPSHOTS.md` was run in east and in far. Both sold the seat. East's replica then had `bob` and far's had `ann`, with no error.

**The cause.** A guard sees only its own region's entries. The manual said so under its rules, and nothing enforced it.

**The fix.** With several regions, an update is refused unless its replica declares a home, an owner for each key, or that updates commute. [The design](630-a-state-machine-declares-its-regions.md) has the options and the limits.

**The tests.** `testing/sim/tests/sim/state_regions.rs`, and `test_two_regions_never_sell_one_seat_twice` in Python. Tests that updated in several regions now declare what they already did.
