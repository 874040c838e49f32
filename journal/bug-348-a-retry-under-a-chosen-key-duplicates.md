# BUG-348: a retry under a key of the caller's choosing can duplicate

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** An append under `order-17` is made again if it is retried after ten minutes, or in another region.

**Cause.** A chosen key has no date and no region, so a lane that lacks it cannot tell a retry from a first attempt. Keys from `new_key()` are safe.

**Test.** `testing/open_bugs/bug_348.py`.

**What to try.** Have the caller give the time and region of its first attempt, and make the undated form the exception.
