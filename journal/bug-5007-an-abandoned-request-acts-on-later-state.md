# BUG-5007: an abandoned request acts on later state

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** Independent tests of HTTP and of Kafka's groups. A node that was cut off for 6 s then deleted a later topic of the same name, and moved a group past ten later orders. With no fault, a `DeleteGroups` whose caller had been killed
went on through its list, at 3 s for each takeover, and deleted commits that were acknowledged meanwhile.

**Cause.** BUG-3053's fix asked about the caller in each handler, and only some did. HTTP's changes and Kafka's groups asked only as they began, and then resolved a name or an end whenever the region answered.

**Fix.** One wrapper, `while_awaited`, asks before every poll of a handler, and drops the handler if its caller has gone. The SDK takes an operation's next step only when it is polled, so that is a check just before each act, with no change to any handler.
Every HTTP request that changes something passes through it, unless it is an append or a member's, which are withdrawn or fenced. So a new route is covered by default. `DeleteGroups` and `OffsetDelete` pass through it too.
A caller has gone if it has hung up, if the thread has stalled for 3 s, or if the request is 3 s old and the node has meanwhile lost touch with half of its region. That is the rule that appends already had.

A `JoinGroup` is not dropped, since it may already be a member that awaits a rebalance. It asks once more after its wait for a takeover, which ends the first of BUG-5314's cases.

An independent test of the fix had a waiting caller's `DeleteGroups` dropped after 3 s, with no fault. A token whose client has yet to connect counts as cut off, and those requests made none. They now do.
Its script is `kafka_groups/a_waiting_callers_deletion_of_groups_is_dropped.py`.

| Option | Why not |
|---|---|
| Bind each name as the request arrives | A cut-off node cannot resolve it then, and its cache may be old. |
| Refuse any step that took 3 s, as Kafka's admin requests do | A takeover and a group's move take that long by design. |

**With other features.** Raises, trims, changes of retention, snapshots and groups' moves, resets and skips are all dropped in the same way. Erasures, growth, restores and overrules have no route here.
A request that a quota holds, or that waits for a region that is down or a full disk, is not dropped, since its node can still hear a hang-up.

**What remains.** A step that was sent before the drop may land, but it names a topic's id, a digest of settings or a guarded place. A caller that gives up within 3 s, and whose hang-up is lost, cannot be noticed (BUG-3053).

**Cost.** In a region that has only half of its nodes, an HTTP change that takes over 3 s gets 503. So does a snapshot's upload that meets a stall of 3 s.

**Tests.** `test_a_node_that_was_cut_off_makes_no_old_change_for_an_http_caller`, `no_step_is_taken_once_the_caller_has_gone`, and the scripts `sdk/an_abandoned_http_deletion_takes_a_later_topic.py` and `kafka_groups/an_abandoned_deletion_takes_a_later_commit.py`.
