# BUG-3811: a group from a joined bookmark skipped atomic entries

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the interfaces joined the bookmarks of two shards, of which only the first had been read. A reader from there got ten transfers that were on both. A group got none, and its lag was 0.

**Cause.** A shard on which the start's reader had been given an entry stayed that entry's home. This was meant for a group's own bookmark, but no other says that its entry was done.

**Fix.** The home is the lowest shard on which the start is before the entry. So a group gets just what a reader from its start would.

**Cost.** A reset to a group's own bookmark gives an atomic entry again, if one of its shards had yet to pass it.

**Test.** `a_group_from_a_joined_bookmark_gets_an_atomic_entry_that_any_shard_has_yet_to_have`. `an_atomic_entry_does_not_come_again_from_a_shard_that_is_behind_its_home` had relied on the skip, and now gets its places from commits.
