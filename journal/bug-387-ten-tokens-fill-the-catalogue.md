# BUG-387: ten tokens fill the catalogue

2027-01-02. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** Not even an administrator could then make a topic, a group or a snapshot.

**Cause.** Each token may create 1,000 of the 10,000 topics, and none can be deleted.

**Test.** `testing/open_bugs/bug_387.py`.

**What to try.** Keep room for administrators.
