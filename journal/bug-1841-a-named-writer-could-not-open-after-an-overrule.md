# BUG-1841: a named writer could not open after an overrule

2027-01-08. Severity: medium. Status: **fixed**.

**How it showed.** After an overrule, opening a name failed with `LostRace`, though it had no rival.

**Cause.** A name's home lane numbers its openings. Having lost its disks, it began again at 1, below the other lanes' fences. Each failed opening raised it by one,
so the first to succeed would have had the very number of the last one before the overrule, and would not have fenced it.

**Fix.** An overruled lane numbers openings from the overrule's time in milliseconds.

**Test.** `it_opens_and_fences_its_earlier_opening_after_an_overrule`.
