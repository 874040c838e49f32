# The loss of the newest object went unnoticed

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | High: a wrong answer |
| Status | Fixed |

**How it showed.** A review of [BUG-337](bug-337-status-was-healthy-while-the-backup-was-broken.md) deleted a stream's newest object. Seven seconds later `status` said that the bucket had everything, and a restore met the loss.

**The cause.** The check every 5 s looked for the newest object only if no manifest named it. Otherwise it was left to the scrub, which can take days.

**The fix.** A head always looks for it. If it is missing, the head lists the stream again, since other objects may have gone with it, and repairs what it can.

**The test.** `the_loss_of_the_newest_object_shows_within_seconds`, and mutant 690.

**The cost.** One read of one byte for each stream, every 5 s.
