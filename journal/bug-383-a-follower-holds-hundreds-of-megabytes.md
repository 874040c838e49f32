# BUG-383: An HTTP follower held 150 MB that no pool counted, and outlived its token

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** Followers with a bookmark of 128 parts, over entries of 1 MB, took about 150 MB each, and a node admitted 256. One that did not read stayed after its token was revoked.

**The causes.** Each part of a bookmark had its own cursors, and each cursor holds at least one record. A follower checked its token only when its response was polled, which a full socket prevents.

**The fix.** A reader with more parts than it has room for pages (4 over HTTP, 128 in an SDK) has one cursor for each stream. That begins with the shards that start first. At the next part's start it stops, drops what it
fetched beyond, and begins again with that part's shards too. So it never asks for a shard from before that shard's place, where a replica could call it trimmed. A reader from `oldest` first hears from every stream what retention has dropped.
The connection itself checks its token, and is closed within 5 s of a revocation.

The same load now takes 16 MB for each follower, with 16 lanes. The node admitted 43 and then answered 429, for lack of room for their unsent events. Its pools were empty 40 s after the token was revoked.

A first fix only counted the parts as readers. That has been deleted, with its test.

**The tests.** `a_bookmark_of_more_parts_than_a_reader_has_room_for_gets_one_cursor_for_each_stream` (mutant 583) and `a_follower_that_does_not_read_is_closed_when_its_token_is_revoked`.
The first checks the order against a model, and counts the cursors. `a_follower_of_128_parts_with_large_entries_holds_at_most_32_mb` measures a reader's memory in the simulator, with the load and the limit of the script that it replaces.

**The cost.** Such a reader takes a round trip for each part, and may fetch a window twice for each. It learns that a later part is trimmed when it gets there, and not as it begins.

**What is left.** A follower still holds a record for each stream, so many lanes or regions with large entries cost more. The node's memory was not given back to the system within 40 s.

**Review.** An independent review read the check of the token, and found no way round it. A second one attacked the shared cursors, in `shared_cursors.rs`: bookmarks joined from several regions' readers, reads from `oldest`
with ten cutoffs, atomic entries, dead clients, failovers, lost messages and resumes on the way. In 540 seeds of each test no entry was skipped, repeated or out of order. The old script, unchanged, measured 19 MB for each follower, against its limit of 32.
It found that a reader from `oldest` could fail as trimmed: [BUG-1160](bug-1160-a-read-from-the-oldest-failed-as-trimmed.md).
