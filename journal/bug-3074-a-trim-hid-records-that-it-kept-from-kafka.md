# BUG-3074: a trim hid records that it kept from Kafka's consumers

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of consumers, two regions wrote a partition in a split, and both were then trimmed by east's bookmark. That kept far's 100 records, yet no Kafka consumer in far got them.

**Cause.** In far those records come before trimmed ones, and a partition began after its last trimmed record. Their offsets count east's entries before them, and a tombstone does not say how many it stands for, or where they were.

**Fix.** A trim hides all that its bookmark covers, but erases only as far as the first entry that it keeps in this region's order. The client finds that place, and the lane commits a *hold* on the rest. Compaction leaves held entries,
and a page has one tombstone for each, which counts can use. A partition now begins at its oldest record, and fetches pass over the gaps after that. A later trim, retention or the topic's deletion ends the hold.

A commit before a gap has no bookmark, so another region resumes it at its lowest offset. At first its bookmark covered the gap, and an independent test showed that a moved group then skipped records that its new region still had.

A trim of release 0.5.0 has no hold, nor has one that a new region took over. A restore keeps holds, unless it must fall back on an earlier file of cutoffs. Without one, nothing says where the erased entries lay among the kept ones.
So they count as coming first, and the kept ones take the offsets just before `first`. Those are never lower than they were.
An independent test found an old commit among them out of range, so a commit that may be from 0.5.0 is now answered by its bookmark. Only its script shows that, since it needs that release.

That is not done behind what the region's own retention has taken. Such records are about to expire, and their offsets would change at each step.
A trial after a split of 28 s, with a topic's retention and then the region's at 30 s, found no such record. Each region expired its records in its own order.

**Cost.** Held entries take space until the entry before them goes: about a round trip's worth, or a split's. A trim takes a few more round trips, and a search for each shard in which it leaves gaps. It fails, and may be repeated, if counts are unavailable.
A consumer beyond the oldest record is not told of a gap, since Kafka's protocol could only send it back to the beginning. Holds are in store format 7.
A record that 0.5.0 kept so has a higher offset than its producer was given.

**Test.** `entries_that_are_kept_before_erased_ones_are_numbered_after_those`, `test_records_that_another_regions_bookmark_keeps_are_fetched_at_their_offsets`, `entries_that_another_regions_bookmarks_keep_have_the_offsets_that_they_had` and `entries_under_a_hold_are_hidden_at_once_and_erased_only_when_it_ends`.
