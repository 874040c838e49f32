# BUG-397: a catch-up paused for 12 s, once

2027-01-02. Severity: medium. Status: **open**. No fix has been tried.

**How it showed.** On links of 100 Mbit/s with 400 MB to cross, a second, short cut came during the catch-up, and then a node froze for 10 s. It finished in the time that the links allowed.

**Cause.** Not known.

**Test.** None, since it has not been repeated.

**What to try.** Look for it with faults during a long catch-up.
