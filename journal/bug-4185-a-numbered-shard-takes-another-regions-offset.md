# BUG-4185: a numbered shard takes another region's offset

2027-01-10. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Numbered shards, and topics from before the upgrade from 0.6.0, begin at offset 0 in every region. A reader that brings such an offset to another region gets no error, and may skip or repeat entries.

**How to avoid it.** Carry a place between regions as a bookmark, or in a Kafka group. New topics refuse another region's offsets.

**How it showed.** From reading the fix of BUG-4000, which numbers only new topics apart.

**Cause.** A topic's definition says whether it is numbered apart. Numbered shards have no definition, and nothing says that a cluster is too new for anyone to hold their offsets. Older topics keep theirs on purpose.

**Remedy.** For numbered shards, set a flag in the map when a cluster is founded, and pass it to added regions as the restores' numbering is passed. It has not been tried.

**Test.** `open_bug_a_numbered_shard_refuses_another_regions_offset`.
