# BUG-1840: a named writer appended again after an overrule

2027-01-08. Severity: high (a wrong answer). Status: **fixed**.

**How it showed.** In an independent review of [BUG-1601](bug-1601-a-named-writer-appended-everything-again.md), `was_committed` denied entries that were in the log, so the documented recipe repeated them.

**Causes.** One lane decides an atomic append. If that lane lost its disks and was overruled, the entry lived on in the other lanes. And only the epoch lane knows a name's owner, and how far a takeover said that
earlier owners had got. Once that lane was overruled, the name looked new.

**Fix.** An overruled head logs `DoubtWriters` with the time. The epoch lane then treats all names as after a restore from a backup that lists none.
A claim records the sum of the lanes' times. If that has changed since, and the deciding lane has been overruled, an atomic append gets an error in place of a no. A takeover records the new sum.
An entry of one shard is lost with what its lane knew of it, so its answer stays true.

**Cost.** After an overrule of the epoch lane, each new name needs one `take_over_writer(name, 0)`, for good. Nothing is left that could tell it from a lost one.

**Tests.** `an_atomic_append_that_outlives_an_overrule_is_not_denied`, `it_repeats_nothing_after_an_overrule_of_the_epoch_lane`, and planted bugs 1840.
