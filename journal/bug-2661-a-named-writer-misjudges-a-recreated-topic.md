# BUG-2661: a named writer misjudges its old numbers in a topic that was created again

2027-01-08. Severity: medium. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** After a topic is deleted and created again, `was_committed` can be wrong about a number that was given to the old topic, if it is asked with the new topic's key. A writer then appends some of those numbers to the new topic, and skips others.

**How to avoid it.** Give a deleted topic's named writers new names.

**How it showed.** An audit committed six numbers to a topic. Asked with the next topic's keys, `was_committed` denied three of them.

**The cause.** A lane knows only how far a writer's numbers have come in that lane. The client asks the lane of the key's shard, and the new topic's shards lie in other lanes.
By reading, a number that the deletion refused can likewise be called committed. Numbers that are first used after the re-creation are judged rightly, and none is appended twice to the new topic.

**The test.** `open_bug_a_named_writer_appends_no_committed_number_again_to_a_new_topic_of_the_same_name`.

**What is left.** A client cannot tell such a denial from a true one, so the catalogue must keep the epoch in which the topic was created. A writer would begin an era there, and give an error for the numbers of earlier eras.
