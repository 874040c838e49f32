# BUG-2720: a number that a deletion refused was called committed

2027-01-08. Severity: medium. Status: fixed. It was in no release.

**How it showed.** The review of BUG-2661 suspected it, and a script confirmed it. Number 1 stayed unanswered while its topic was deleted and created again. Number 2 was committed to the new topic, and number 1 was then refused.
Asked with the new topic's shard, `was_committed(1)` said yes.

**The cause.** A lane counts every submitted number below its highest as committed, since one that went elsewhere is asked of another lane. Here the question moves to a lane that the append never went to.
Appends by key were safe, because the creation's fence holds them until all older ones are answered. Appends to a numbered shard of the topic name no fence.

**The fix.** An opening's first append to a topic that took a deleted one's name waits until its earlier appends are answered. If one was refused, the writer has stopped by then.

**Not covered.** A program may go back to the deleted topic's shards after that. It must then ask about those numbers with those shards, as the promise says.

**The tests.** `a_named_writers_number_that_a_deletion_refuses_late_is_not_called_committed`, and mutant 2720.
