# BUG-336: one object that nothing can repair ends all backups

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** The region stays unhealthy, and even `restore --accept-loss` gives no later entry of any lane.

**Cause.** No command accepts a loss, and a restore stops at the last point before it.

**Test.** `testing/open_bugs/bug_336.py`.

**What to try.** Add an order that accepts the loss. Readers are then told "damaged", and uploads and restores go on past it.
