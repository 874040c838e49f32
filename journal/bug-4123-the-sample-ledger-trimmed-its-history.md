# BUG-4123: the sample ledger trimmed its own history

2027-01-10. Severity: medium. Status: fixed.

**How it showed.** `examples/ledger` set `trim: true` with a snapshot every 100 entries, so a copy of it deleted its transfers. Only the guide's last section said to change that.

**The cause.** The sample doubled as the test of trims behind snapshots.

**The fix.** It trims nothing. Its fault test now runs a trimming replica in each region beside it, and still requires that each region was trimmed.

**The test.** `the_ledger_keeps_every_transfer`.
