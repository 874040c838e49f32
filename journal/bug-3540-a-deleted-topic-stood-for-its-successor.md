# BUG-3540: a deleted topic's handle stood for its successor

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDK once saw a deleted topic's handle open a state machine on the next topic of that name. Joining a group did the same.

**Cause.** Both calls look their topic up again, since the handle may be another region's. They did so by name.

**Fix.** They compare the ids, and fail as a read of the deleted topic does.

**Cost.** None.

**Test.** `a_deleted_topic_opens_no_state_machine_and_joins_no_group_on_its_successor`.
