# BUG-4640: a read of one key passed over older transfers

2027-01-10. Severity: high. Status: **fixed**. It was never released.

**How it showed.** By reasoning, as [the filter](811-reading-one-key.md) was built. Release 0.6 stored a transfer from Ann to Bob, if their keys shared a shard, exactly as a plain entry of Ann's. A read of only Bob's entries left it out, and `latest` gave an earlier balance.

**Cause.** An entry with no list of keys was taken to have named only its own. That holds only from format 8 on, and nothing said which format had written an entry.

| Option | Why not, or what it costs |
|---|---|
| Refuse every topic from before format 8 | Such a topic could never be filtered. And a region on 0.6 can write to the same name as a new topic. |
| Each origin's first epoch in format 8 | It must be logged, shipped, and kept through restores and overrules. |
| A list on every entry of an old topic | It changes the fingerprints by which repeats are known. |
| **A bit in the chunk's length** | No bytes. It travels with the chunk, to other regions, buckets and restores. A chunk that lost it would be refused, and not misread. |

**Fix.** A topic's chunk says whether its entries record their keys. A filter that meets one which does not gives the entries whose own key matches, and fails at any other. A chunk that is built from copies has the bit only if all of them had it, and no bundle joins the two kinds.

An atomic append that 0.6 decided may be written by its other lanes after the upgrade, into a new chunk. So a decision that is read from an older checkpoint, or from a record with no summary, gets a list that means "unknown".

**What is refused though it need not be.** Old records from Kafka's port had one key each, but the SDK's `RichEntry` has the same stored form and could name several.

**Tests.** `testing/stored/check.py` reads by key on every recording: apart, joined, after new appends, and after each restore. It failed before the fix. Unit tests in `named_keys.rs` and `agreements.rs` cover bundles and decisions. No recording has an open decision on a topic.
