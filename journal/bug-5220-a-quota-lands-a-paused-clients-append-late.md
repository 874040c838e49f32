# BUG-5220: a quota lands a paused client's append late

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of 0.7.0 froze a worker whose append a quota was holding, through HTTP and through Kafka's port. It landed 19 s later, over its successor's.

**Cause.** The native port holds an append only while its client answers pings. The other two protocols have no sign of life, and held it anyway. So did HTTP's wait of up to 10 s for a context from another region.

**Fix.** The append is carried out at once, on a loan, and its answer waits for as long as the append would have. A token gets no loan once it is 30 s behind.

- **HTTP** then answers 429 `throttled`. A held answer begins with a space each second, so that a client does not take the node for dead.
- **Kafka's port** lends one connection 15 s, or five requests (BUG-6124). It then takes no further request, and closes after its answers. It does the same if held answers have stopped it from reading, since what is in the socket may be of any age.
- An HTTP append that has waited 1.5 s for another region gets `not_yet_here`, and its repeat passes at once.

| Option | Why not |
|---|---|
| Wait a second, and then refuse | Every plain HTTP program would get errors where it was only slowed, and a large request would never reach the front of a fair queue in time. |
| The same with a retriable code for Kafka | A producer without idempotence would reorder, and kafkajs loses records after one (BUG-3052). Closing takes a prefix of its requests. |
| Ask for a sign of life | A frozen process's kernel still acknowledges, and a client that has sent all that it has is rightly silent. |

**With other features.** Raises, trims, erasures, growth, restores, overrules and new regions meet an append that was not delayed. A held answer waits only for the quota, so a region that is down or a full disk adds nothing.

**Cost.** A token can burst by 30 s of its quota through these ports, and then pays that back. A Kafka flood with no limit on requests in flight reconnects every 15 s, and sends again what was in the socket.
A caller that hangs up on its answer is still charged.

**What no fix can do.** With `acks=0` there is no answer to hold and no repeat, so those records still wait, as they are still appended after a hang-up (BUG-3053).

**Tests.** `an_http_append_over_its_quota_is_carried_out_at_once_or_refused`, `test_a_record_over_its_quota_is_stored_while_its_answer_waits`, `a_caller_that_hangs_up_on_its_loans_gains_only_the_credit`,
[`reports/a_quota_lands_a_paused_http_callers_append_late.py`](../testing/reproductions/reports/a_quota_lands_a_paused_http_callers_append_late.py), [`reports/a_quota_lands_a_paused_kafka_producers_record_late.py`](../testing/reproductions/reports/a_quota_lands_a_paused_kafka_producers_record_late.py)
and [`access/a_kafka_flood_beyond_its_credit_keeps_its_order.py`](../testing/reproductions/access/a_kafka_flood_beyond_its_credit_keeps_its_order.py). The wait for a context has [`reports/a_context_lands_a_paused_http_callers_append_late.py`](../testing/reproductions/reports/a_context_lands_a_paused_http_callers_append_late.py).
