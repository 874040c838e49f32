# BUG-3072: one wrong clock erased Kafka groups' commits

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of brokers set one node's clock 40 days ahead, or behind, for five seconds. 7 of 30 groups lost their commits for good.

**Cause.** A group expired when the coordinator's wall clock was 30 days past the time in its last record. The same jump made a snapshot due, which left the group out and trimmed its records.
Whether a group was busy in another region also compared two wall clocks.

**Fix.** No wall clock decides anything about a Kafka group.

- Coordinators count idle time on the monotonic clock, at most 10 s a step, and snapshots carry the count on.
- Expiry is a logged deletion. Only the group's home logs it, or anyone if that is retired, since a split hides a group's activity.
- A deletion is forgotten a day later. A new group begins in a term above every forgotten one, so a deletion that another region still has takes none of its commits.
- A group is busy until its home logs that it is idle.
- A record that is dated over a day ahead makes a snapshot due, as an old one does. Otherwise retention could have overtaken the snapshot.

**Cost.** Each change of coordinator can delay an expiry by up to a day, and the upgrade starts every group's 30 days again. Snapshots have two new kinds of record, which 0.5.0 passes over with a warning.

**Test.** `test_snapshots_keep_every_groups_oldest_commit_whatever_the_date`. Expiry has `test_a_group_expires_once_its_coordinator_has_counted_the_rest_of_30_days`, and the tests in `crates/kafka/src/group/state.rs`.
