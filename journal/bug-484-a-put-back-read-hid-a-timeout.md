# BUG-484: A Python member's interrupted read hid a later timeout of its client

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In a review of [BUG-317](bug-317-the-guides-counter-lost-orders.md) and [BUG-319](bug-319-ctrl-c-dropped-a-batch.md). A member had an uncommitted entry, a read was interrupted, and then another call timed out. The member read on, so its next commit would have covered work that the application had dropped without `rewind`.

**The cause.** Python gave the entry that it had put back without asking the member, which is what checks for a timeout (G5).

**The fix.** It asks first, and goes back.

**The test.** `test_a_read_that_was_put_back_does_not_hide_a_timeout_of_the_members_client`, which failed before the fix.

**The cost.** None.
