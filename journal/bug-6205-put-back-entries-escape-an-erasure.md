# BUG-6205: entries that Python put back escape an erasure

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of BUG-5101's fix interrupted `batch()` with a signal. Three seconds after an erasure had finished, the next call gave 4,095 erased entries to a reader, and 1,000 to a member.

**Cause.** An interrupted call's entries wait in the binding, outside the SDK's lease.

**Fix.** Once they are older than a lease, the binding asks for their shards' cutoffs before it gives them. A reader then fails as trimmed, with its bookmark before them. A member goes back to its last commit, and meets the trim itself.
To hand them back to the SDK's reader would be one mechanism fewer, but that would have to undo its bookmark across a raise.

**Cost.** One round trip after an interrupted read, which fails if a lane is down. The check sees trims and erasures of shards. It was not tried with a deleted topic.

**Tests.** `test_an_interrupted_read_gives_nothing_that_is_trimmed_meanwhile`, and `sdk/put_back_entries_escape_an_erasure.py`, which was seen to fail.
