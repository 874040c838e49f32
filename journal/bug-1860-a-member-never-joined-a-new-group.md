# BUG-1860: A member once never finished joining a new group

2027-01-08. Severity: low (a stall). Status: **open**.

**What happens.** Once, on a starved machine, `join_group` of a new group had not succeeded after a minute, though the region took appends. Nothing was lost or done twice. The cause is not known.

**How to avoid it.** Restart a worker that has not joined within a minute.

**How it showed.** [The audit](263-the-audit-of-0.5.md)'s scenario `restores` on `c7a90be`, before any fault, with a client timeout of 4 s. The load average was 175 on 32 cores, and two nodes briefly logged that the machine's disk had no room.
The group's log has a heartbeat, the proposal, and eight more heartbeats in 3.7 s. Then it has nothing, though the process lived. 50 ms after the last, the balancer took that log's lane from its head, which left the replica set. The first warning about the disk came 1.3 s later.
On a restart of that cluster, a new member joined at once and got all 155 entries.

**What we tried.** 132 new groups, joined by 12 clients while disks were filled and freed, all joined. With another region's disk full, a join takes the whole `IN_REACH_PATIENCE` of 10 s, and then succeeds.

**Where to look.** A member sends no heartbeat while `write` is pending, and `AppendState::Behind` has no deadline. So its reader may have stalled, or a wake-up been lost. A plan that always conflicts would hide heartbeats too.
The client retries errors in silence, so each later join may instead have failed before its first heartbeat.
