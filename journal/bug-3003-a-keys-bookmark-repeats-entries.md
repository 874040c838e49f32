# BUG-3003: a key's bookmark repeats entries

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDK found three faults. A key's bookmark repeated its atomic entries while a region was added. One from `end` went back before its start, in a region that had yet to hear of a raise.
And a key's snapshot from before its topic settled made later saves fail.

**Cause.** A key's shards change, and its bookmark looked like a plain shard's, which says nothing of other shards. So `Scope::adopt` started added shards at their beginning, and a bookmark that had narrowed did not cover its own earlier form.

**Fix.** A bookmark has a digest of the keys that its reader named. For a reader of the same keys, added shards start at the bookmark's place, as they do in a running reader. It also covers an earlier bookmark of those keys that had more shards.

Any other bookmark, such as one from release 0.5, is first followed, so that the lookup knows every count that its entries were placed by. Shards that can have the key then start at their beginning, and the others at its place.
That rule alone was not enough: a new region's rival count puts old shards in the key's class.

**Cost.** About 12 more bytes in a key's bookmark, which earlier releases cannot parse. A read by key from a bookmark without the digest takes one more round trip.

**Older data.** Release 0.5 stored nothing that tells a key's bookmark from a topic's. So a name whose last snapshot it saved by key, before the topic settled, still refuses narrower ones: save under another name.

**Test.** The three tests in `topic_keys.rs` that name this bug, and its scripts in `testing/reproductions`.
