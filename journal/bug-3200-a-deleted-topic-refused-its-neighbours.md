# BUG-3200: entries that shared a batch with a deleted topic's were refused, and later ones passed them

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** If a named writer's append waits for a stopped lane, deleting another topic that its client writes stalls all of that client's appends until the timeout.

**How to avoid it.** Give named writers a client of their own.

**How it showed.** A review of deletion found it. A client that had yet to hear of a deletion got a retriable error for its other entries in the same batch. Its later entries for their shards were appended.

**Cause.** A lane takes a batch whole or not at all, and nothing held back the batches behind it.

**Fix.** The lane refuses those too, and the client replays them all in order, as after a raise. It puts each topic in a batch of its own, so only the deleted one's entries fail. A named writer is interrupted, as before.

**The cost.** The client's appends pause for the replay. Once a region has deleted a topic, a head makes one more lookup for each pipelined batch.

**Tests.** `entries_that_share_batches_with_a_deleted_topics_keep_their_order`, and mutant 3200.

**What an independent test of the fix found.** A deletion now joins the replay, which waits for every named writer. That is a regression, of BUG-3307's kind. The fix stays, since the old bug reordered entries. See its scripts in `testing/reproductions`.
