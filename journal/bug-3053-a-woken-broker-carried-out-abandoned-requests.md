# BUG-3053: a woken broker carried out abandoned requests

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A node that is paused or cut off for under 10 s still sends the appends that it had begun for Kafka's or HTTP's callers. If a caller gave up sooner, its old append can land after its later ones.

**How to avoid it.** Have callers wait over 10 s for an answer, as Kafka's clients do by default, or use an idempotent producer.

**How it showed.** Independent tests of Kafka's port paused a node while its callers timed out and went elsewhere. On waking it deleted a later topic of the same name, trimmed 100 later records, or appended a stale value last.

**Cause.** A request was resolved when it ran, however long it had waited, and whether or not its caller was still there.

**Fix.** A handler binds its request to a topic's id, an offset or a digest of settings, checks that the caller is still waiting, and acts only on what it bound. A caller is in doubt once it has hung up, once the broker's thread has stalled for 3 s with its request unread or in hand, or once a step of its request has taken that long, as on a node that is cut off. Such a request is refused, and the connection closes after the answers that are due. Requests of groups are checked as they begin. Records with `acks=0` are exempt, since nobody repeats them.

**Other ways.** A limit on a request's whole age would fail a large administrative request, and a producer that is only held back. Refusing without closing cannot tell when a busy connection's old requests have ended.

**What an independent test of the fix found.** Any request from a caller in doubt ended its connection, so a request for metadata took the `acks=0` records behind it along. Only changes are refused now, and a second of silence ends a doubt. A second test trimmed a later record with a request that had queued behind a slow read, so those count as steps too.

**What is left.** An append that has passed the check belongs to the node's own client, which resends it for 10 s. To withdraw it, that client must take one caller's entry out of a shared batch, or stop resending after a stall. Neither is built. Two scripts in `testing/reproductions` show it.

**Cost.** After a stall of 3 s, a broker closes the connections that ask for anything in the next second. A producer that hangs up without waiting for its acknowledgements may have its last records dropped.

**Test.** `test_a_woken_broker_carries_out_no_old_request`.
