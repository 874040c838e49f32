# BUG-485: A Python snapshot could be finished after an interrupted write

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In a review of [BUG-319](bug-319-ctrl-c-dropped-a-batch.md). `write` raised an interrupt, and a repeat of it was accepted. The snapshot would have had that piece twice, with a good checksum, and a trim would have trusted it.

**The cause.** The interrupt came as the native call returned, so the SDK knew of no failure.

**The fix.** After any exception from `write`, the package refuses `write` and `finish`, in asyncio too.

**The test.** `test_a_snapshot_cannot_be_finished_after_an_interrupted_write`, which failed before the fix.

**The cost.** An argument of the wrong type also ends the snapshot.
