# BUG-4342: reads of what the disks had queued for the bucket

2027-01-10. Severity: medium (slow). Status: fixed.

**How it showed.** While four consumers replayed from a bucket that took 2 s to answer, reading a recent topic of 12 MB took 15 to 60 s, and a read from a recent bookmark 24 s. Alone they took under a second.

**Cause.** A read of a young topic from its beginning needed the bucket to learn that the older objects had nothing of it, and so queued behind the replays.
From reading, a seek by stamp could also join the bucket's queue though the disk would answer it, if the range map did not narrow it. No script has shown that.

**Fix.** A read first tries the disk, in the disk's queue, and joins the bucket's only once that has failed. From then on it leaves the disk alone, which saves a read for each page.
A lane also commits the object in which each topic begins, and readers start there. That is one number for each topic. One for each shard would have doubled the lane's state.

**Test.** `a_young_topic_is_read_from_its_beginning_without_the_bucket`, with mutant 4342. `a_bookmark_on_the_disks_does_not_queue_behind_replays_from_the_bucket` gives a recent bookmark 100 ms. `the_oldest_bookmark_on_the_disks_is_as_quick_beside_replays_as_alone` gives an old one the same, and at most half as long again as with no replays: it takes 11 ms beside them, and 12 alone.
Neither is known to fail if reads choose their queue as they did before. The second passed so while its only limit was 1 s.
