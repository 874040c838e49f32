# BUG-2661: a named writer misjudged its old numbers in a topic that was created again

2027-01-08. Severity: medium. Status: fixed. It was in no release.

**How it showed.** An audit committed six numbers to a topic. Asked with the next topic's keys, `was_committed` denied three of them.

**The cause.** A lane knows only how far a writer's numbers have come in that lane. The client asks the lane of the key's shard, and the new topic's shards lie in other lanes.
By reading, a number that the deletion refused can likewise be called committed. Numbers that are first used after the re-creation are judged rightly, and none is appended twice to the new topic.

**The fix.** A client cannot tell such a denial from a true one. So a region opens a fence when it first logs a topic that has a deleted one's name, and the catalogue keeps that epoch. A writer begins an era there.
It gives `Forgotten` for a number that any lane had passed in an earlier era, unless a later era has it.

**Rejected.** The epoch of the creation, with no fence, would pause no appends. But two topics of one name could then share an era.

**The tests.** `a_named_writer_appends_no_committed_number_again_to_a_new_topic_of_the_same_name`, `a_named_writer_knows_its_numbers_in_a_new_topic_and_doubts_those_of_the_deleted_ones`, and mutant 2661.

**Review.** An independent reading found it sound, with one doubt, which became [BUG-2720](bug-2720-a-refused-number-was-called-committed.md).
