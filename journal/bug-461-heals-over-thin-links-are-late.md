# BUG-461: heals over thin links miss their second

2027-01-02. Severity: medium (late). Status: **open**. No fix has been tried.

**How it showed.** In the audit, on a quiet machine, entries flowed up to 1.35 s after a heal on links of 40 Mbit/s, and 2.07 s on one of 4 Mbit/s. Promise 9 allows 1 s.
It is not new. In one pair of runs at 40 Mbit/s, the slowest of eight heals took 1.04 s on 0.3.0, and 1.05 s now.

**Cause.** Not traced. Probably each lane's feed uses its first credit at once, 4 MiB in all, so the first epoch of one lane waits behind later epochs of the others.

**Test.** `open_bug_entries_flow_within_a_second_of_a_heal_on_a_thin_link`, in which the first entry takes 4.4 s at 4 Mbit/s.

**What to try.** Send each lane's first epoch before any lane's second.
