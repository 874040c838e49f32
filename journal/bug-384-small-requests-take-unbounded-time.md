# BUG-384: small requests take unbounded time

2027-01-02. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** Reads of `ADMISSIONS`, which need no grant, cut another token's appends from 701 to 6 in 20 s, and changed replica sets 49 times. One HTTP request can hold the only HTTP thread for 2 s.

**Cause.** A request is charged for its size, and not for its work. A round ends by count, and not by time.

**Test.** `testing/open_bugs/bug_384.py`.

**What to try.** End a round by elapsed time, and charge a request for its work.
