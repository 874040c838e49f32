# BUG-4571: each new coordinator renewed a dead Kafka member

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** A consumer with a session of 45 s crashed, and its group's coordinator was restarted every 30 s. The consumer that replaced it got nothing for 170 s, until the restarts ended.

**Cause.** A successor counted every member of the roster as just heard, since heartbeats are not logged.

**Fix.** The roster has each member's silence, in steps of 5 s, and a successor goes on from that. A successor that believed too long a silence would give away the partitions of a member that still works. So the heartbeat that ends a logged silence is answered only once the log has a roster without it. The time in which a group has no coordinator does not count, since nobody could be heard then.

Logging each heartbeat would be simpler, but a roster can have megabytes. For the same reason, a silence is not logged until it is half as long again as the member's last interval between heartbeats. A healthy group writes nothing.

**What is left.** A coordinator that lasts under 7 s adds nothing to the count.

**Tests.** `a_dead_members_session_ends_however_often_the_coordinator_changes`, and `a_heartbeat_waits_for_the_log_only_if_it_ends_a_silence_that_was_noted`.
