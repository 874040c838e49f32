# BUG-383: An HTTP follower held 150 MB that no pool counted, and outlived its token

Date: 2027-01-02. Severity: high. Status: partly fixed.

**How it showed.** Followers with a bookmark of 128 parts, over entries of 1 MB, took about 150 MB each, and a node admitted 256. One that did not read stayed after its token was revoked.

**The causes.** Each part of a bookmark has its own cursors, and each cursor holds at least one record. A follower checked its token only when its response was polled, which a full socket prevents.

**The fix.** Every four such cursors count as one more reader in the pool of 256, from before the reader fetches anything. The connection itself checks its token, and is closed within 5 s of a revocation.
The same load now gets 8 followers, which took 1.1 GB, and then 429. Other tokens evict them.

**The tests.** `the_parts_of_a_followers_bookmark_count_as_readers` and `a_follower_that_does_not_read_is_closed_when_its_token_is_revoked`. Both failed before the fix. Mutant 583.

**The cost.** A token can have fewer reads at once from bookmarks of many parts, however small its entries.

**What is left.** One follower still holds a record for each cursor (`testing/open_bugs/bug_383.py`), and none counts as more than a quarter of the pool, however many it has. One cursor for each lane would not do: a replica would
call the read trimmed for entries that a part had already passed. Cursors would have to give back what they have fetched, and fetch it again. The parts that a reader from `oldest` finds are counted only
after it has fetched them, and only for a follower. A group member's are not counted.

**Review.** An independent review read the fix, and found no way round the check of the token. The script still shows what is left, at the same threshold.
