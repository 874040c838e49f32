# BUG-5314: late and dead members disturb Kafka's groups

2027-01-10. Severity: high. Status: fixed.

**How it showed.** An independent test of Kafka's groups found three cases on real processes. The first lines of each script give the promise and the cause.

**The first two.** A dead process's late `JoinGroup` no longer fences its live successor (BUG-5007). A commit of 0 on a merged topic no longer fails a whole `OffsetFetch` while a region is added, since judging an offset needs no settled topic.

**The third.** A dead member kept its partition for as long as its coordinator was restarted every 5 s. Each coordinator began its count 2 s late, for its predecessor's lease, and logged a silence only once that had grown by 5 s.

**Fix.** The lease is added once, to the session's end. A coordinator whose predecessor began within 20 s logs an inherited silence at its first upkeep, and then as its own count doubles. The script's session of 10 s ended after 43 s and nine restarts, since time with no coordinator is not counted.

**What failed.** Shorter steps alone left the bug, since the log showed that coordinators lasted only 1 to 2.5 s. To take them after every failover would make each live member's first heartbeat write the whole roster, which a large group cannot afford.
To count the time between coordinators would need their wall clocks.

**Cost.** After a second failover within 20 s, a group logs its roster a few more times, and its members' first heartbeats wait for that. Those writes need no other region, and a full disk keeps room for them. Nothing stored changes, and no other feature bears on it.

**Tests.** `a_dead_members_session_ends_though_no_coordinator_lasts_for_long`, mutant 5314, and in `kafka_groups`: `a_dead_process_fences_a_static_member.py`, `a_dead_member_outlives_changing_coordinators.py` and `a_commit_of_0_on_a_merged_topic_blocks_all_others.py`.
