# BUG-2604: a broker's task panicked when a Kafka consumer's reader failed

2027-01-08. Severity: low. Status: fixed. It was in no release.

**How it showed.** An audit deleted a topic that a Kafka consumer was tailing, and all three nodes logged a panic. A trim or retention that overtook such a reader did the same. The nodes went on, since a panic on a gateway's thread ends only its task.

**Cause.** The task that fills a window waits for more entries, or for its turn with the memory to end. After a failure it wants no entries, and a small window has no turn. A `select!` with no branch left panics.

**Fix.** The task then waits until its window is dropped. A search of the tree found no other `select!` whose every branch can be disabled.

**Test.** `test_no_task_panics_when_a_tailed_topic_is_deleted`, and mutant 2604. Every cluster of Kafka's tests now has its logs searched for panics.
