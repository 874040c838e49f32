# BUG-4185: a numbered shard takes another region's offset

2027-01-10. Severity: critical. Status: fixed.

Numbered shards began at offset 0 in every region. A reader that brought such an offset to another region got no error, and could skip or repeat entries.

**How it showed.** From reading the fix of BUG-4000, which numbers only new topics apart.

**Cause.** A topic's definition says whether it is numbered apart. Numbered shards have no definition, and nothing says that a cluster is too new for anyone to hold their offsets. Older topics keep theirs on purpose.

**Fix.** A region's founding sets a flag in its map, by which its numbered shards are numbered apart. The first plan was to set it for the cluster, and pass it to added regions. That is needless, since nobody holds the offsets of any region that is being founded.

**What is left.** Regions and topics that 0.6.0 made keep their offsets, so that stored ones stay good. They begin at 0 in every region until their next overrule or restore.

**Test.** `a_numbered_shard_refuses_another_regions_offset`, which failed before the fix.
