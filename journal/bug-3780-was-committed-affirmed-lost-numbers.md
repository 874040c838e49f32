# BUG-3780: after an overrule, `was_committed` said yes of lost numbers

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of overrules put one lane's three disks back by a few seconds, which lost a writer's numbers 11 to 20. The writer ran on, appended 21 and restarted. It was told that all were committed.
So was a writer whose atomic appends another lane had decided.

**Cause.** A lane keeps a writer's highest number and its gaps, and the running writer knew of no gap. For an atomic append, only a *no* was doubted after an overrule.

**Fix.** An overruled lane interrupts every named writer (BUG-3784), so the next opening learns what is left, and reports the gap. A *yes* for an atomic append is now an error if any of its lanes has been overruled since the name was claimed.

**Cost.** Such a name gets that error for its later atomic appends too, until it is taken over.

**Tests.** `named_writers_must_be_opened_again_and_are_not_told_of_lost_numbers_as_committed`, and `an_atomic_append_that_outlives_an_overrule_is_not_denied`, which had expected the wrong yes.
The script `restores/was_committed_affirms_lost_numbers_after_an_overrule.py` stopped before its verdict once an overrule left gaps for lost atomic entries. It now reads past them.
