# BUG-3200: entries that shared a batch with a deleted topic's were refused, and later ones passed them

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** A review of deletion found it. A client that had yet to hear of a deletion got a retriable error for its other entries in the same batch. Its later entries for their shards were appended.

**Cause.** A lane takes a batch whole or not at all, and nothing held back the batches behind it.

**Fix.** The lane refuses those too, and the client replays them all in order, as after a raise. It puts each topic in a batch of its own, so only the deleted one's entries fail. A named writer is interrupted, as before.

**A regression in the first fix.** An independent test found that the replay waited for every named writer, so one stuck append stalled its whole client. [Each lane and writer is now replayed apart](bug-3307-a-stopped-lane-stalled-a-clients-other-appends.md).

**The cost.** The client's appends to that lane pause for the replay. A head makes one more lookup for each pipelined batch.

**Tests.** `entries_that_share_batches_with_a_deleted_topics_keep_their_order`, `a_deletion_does_not_hold_a_clients_appends_behind_a_named_writers`, and mutant 3200.
