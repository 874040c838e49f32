# BUG-3053: a woken broker carried out abandoned requests

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** Independent tests of Kafka's port paused a node while its callers timed out and went elsewhere. On waking it deleted a later topic of the same name, trimmed 100 later records, or appended a stale value last.

**Cause.** A request was resolved when it ran, however long it had waited, and whether or not its caller was still there.

**Fix.** A handler binds its request to a topic's id, an offset or a digest of settings, checks that the caller is still waiting, and acts only on what it bound. A caller is in doubt once it has hung up, once the broker's thread has stalled for 3 s with its request unread or in hand, or once a step of its request has taken that long, as on a node that is cut off. Such a request is refused, and the connection closes after the answers that are due. Requests of groups are checked as they begin. Records with `acks=0` are exempt, since nobody repeats them.

**Other ways.** A limit on a request's whole age would fail a large administrative request, and a producer that is only held back. Refusing without closing cannot tell when a busy connection's old requests have ended.

**What an independent test of the fix found.** Any request from a caller in doubt ended its connection, so a request for metadata took the `acks=0` records behind it along. Only changes are refused now, and a second of silence ends a doubt. A second test trimmed a later record with a request that had queued behind a slow read, so those count as steps too.

**Appends in flight.** An append that had passed the check belonged to the node's own client, which sent it again for 10 s. That client now asks about the caller before each send. A caller has gone if it has hung up, if the thread has stalled for 3 s, or if the append has waited for 3 s and the client has meanwhile lost touch with half of its region. The batch is then sent only in case it is a repeat. The lane logs a refusal, which bars any older copy, and other callers' entries are replayed in order. After a stall of half a second, appends first wait 250 ms, so that a hang-up which is behind them in the socket is read. An independent test found that those waits added up, so they now all count from the end of the stall, or from when the request was read. The trickle had also let a producer's later records pass through its new leader. Another hang-up lay behind 1,500 requests, where the broker had stopped reading. For a second after a stall it now reads up to 65,536 ahead.

**What no fix can do.** Neither protocol dates a request. So a copy that is on the network as its caller gives up may still land, as may the append of a caller that gives up within 3 s and whose hang-up is lost. Its outcome is unknown to that caller, as promise 6 says.
That was tried with a pause of 1.5 s and no hang-up. A producer without idempotence had its abandoned record stored last. An idempotent one did not, nor did either after a hang-up.

**Cost.** An append that is withdrawn fails with a retryable error, and pauses its gateway's appends to that lane for a round trip. After a stall of 3 s, a broker closes the connections that ask for anything in the next second. A producer that hangs up without waiting for its acknowledgements may have its last records dropped.

**Tests.** `test_a_woken_broker_carries_out_no_old_request`, `test_a_node_that_was_cut_off_appends_nothing_for_an_http_caller_that_has_gone`, the scripts in `withdrawals.rs`, and mutant 3053.
