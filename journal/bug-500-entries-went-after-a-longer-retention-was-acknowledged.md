# BUG-500: entries still went after a longer retention was acknowledged

2027-01-02. Severity: medium (lost data). Status: fixed. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** In a script, a topic was made `forever`, and a read after the answer had all of its entries. A lane then got its old horizons, and trimmed them. The fix of BUG-312 had left this.

**The cause.** Horizons are a lease of 2 s, and the change was answered as soon as the epoch lane had committed it.

**The fix.** The epoch lane's head holds the answer until the old leases have ended (`retention/old_leases.rs`). That goes for a topic whose entries could expire, for a longer `retain_age` or
`retain_bytes`, and for any repeat of such a request. A new head waits too, since its predecessor may have committed a change without answering.

**The test.** `nothing_goes_under_an_old_retention_once_a_longer_one_is_acknowledged`, and mutant 700.

**The cost.** Those commands take 2.1 s. For a few seconds after the epoch lane moves, any change of retention or settings may wait. No format changes.

**What is left.** Another region keeps to the old retention until it hears of the change, for entries that had reached every region before it. Late horizons at version 4 were
[BUG-1541](bug-1541-late-horizons-before-an-upgrade-is-finalized.md). A member that lengthens its group's log does not wait.
