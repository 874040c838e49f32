# BUG-334: snapshots and groups are often unusable after a restore

2027-01-02. Severity: critical. Status: **open**. No fix has been tried.

**How it showed.** With default settings and a snapshot every second, state machines could not start after 10 of 28 restores, and groups after 9. If the log was trimmed behind the snapshot, that state is gone. In the audit's scenario `restores`, all five restores under load left snapshots unusable.

**Cause.** A bundle that straddles the restored point is rewritten whole, which voids the anchors inside it (`archive/restore.rs`), and `snapshot/index.rs` does not fall back to an older snapshot. A restore also gives one region another's trims without their floor, and every region one region's retention.

**Test.** `testing/open_bugs/bug_334.py` shows the trims without their floor. The voided anchors depend on timing, so only the audit's `restores` shows them.

**What to try.** Keep the cut in the restored state, and accept old anchors inside it.
