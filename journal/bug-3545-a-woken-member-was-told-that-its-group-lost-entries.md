# BUG-3545: a woken member was told that its group had lost entries

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of groups paused a worker. Another committed everything, and the topic was trimmed behind a snapshot. The first woke, and ended with `Trimmed`, which says to reset the group.

**Cause.** Its reader failed at its old place before it had read the group's log.

**Fix.** At the first `Trimmed` a member goes back, reads a new heartbeat back, and opens its input at the stored place. Only a second is final.

**Cost.** A true `Trimmed` comes half a second later, and may follow a `Replaced`.

**Test.** `a_woken_member_is_not_ended_by_a_trim_of_what_its_successor_committed`.
