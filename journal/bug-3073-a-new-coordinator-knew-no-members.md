# BUG-3073: a Kafka group's new coordinator knew none of its members

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** Independent tests of Kafka's clients stopped or paused a coordinator's node. A running consumer with no commit yet skipped 25 of 132 records. Two members had the same partitions for 37 s, two regions worked at once,
and a live group was deleted as empty.

**Cause.** Members lived only in their coordinator's memory. Its successor waited 5 s for them, and other regions 30 s, while a session lasts 45 s by default. Each member that did call in lost its partitions, and so its position.

**Fix.** The coordinator logs a *roster*, with the members, generation and assignments, before it answers JoinGroup or SyncGroup.

- A successor restores the roster. Members go on without a rebalance, and each counts as present until its session ends.
- A heartbeat is answered only within 2 s of a read of the log that showed no successor. The successor adds those 2 s to each session.
- When another region asks for the group, each member stays in the roster until it has been told, or its session ends. An unforced move waits for an empty roster.
- Brokers load their shards within 10 s without being asked, so that dead members' sessions end.
- A broker makes a round trip to the other nodes before it takes a shard, so one that wakes from a pause does not fence its successor.
  After real pauses of 3, 6 and 13 s, the woken broker resigned at once, and got its shard back only 3 s later. No member lost a partition.

**A try that failed.** At first a commit renewed a restored member's session, as any commit does. librdkafka sends its waiting commits after it has given its session up, so the group waited 45 s more.

**Cost.** Two appends for each rebalance, which other regions copy. If members die with their coordinator, the next ones wait for their sessions to end, as in Kafka. An unforced move takes up to a heartbeat longer, or a session if a member is silent.

**Test.** `test_a_new_coordinator_knows_a_member_that_has_yet_to_find_it`, `test_a_group_outlasts_its_coordinator_and_a_restart_of_every_node`, `test_an_unforced_move_ends_only_once_the_old_members_have_been_told`, and the tests of `membership` and `roster`.
