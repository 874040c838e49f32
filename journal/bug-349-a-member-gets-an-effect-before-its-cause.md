# BUG-349: a group's member gets an effect before its cause

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** A member that gains a shard gets that shard's older entries after effects of them that it has already had. So does a reader of a joined bookmark. Between members there is no order at all.

**Cause.** Each member reads only its own shards, and waits for no other.

**Test.** `testing/open_bugs/bug_349.py`.

**What to try.** Try making members wait for each other, or prove that nothing else can keep the order. At least tell the application where its order starts anew.
