# BUG-3043: a node that was cut off gives final answers about a topic's earlier form

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of HTTP isolated one node for three seconds, while one topic was created again and another was raised. The node then answered "deleted", "trimmed" and "no such shard", and called that final.

**Cause.** A client remembers settled topics until it hears that one has changed, and a request could get ahead of that news.

**Fix.** No refusal rests on a remembered topic.

- `Client::topic_for` asks again if that lacks the shard, the id or the Kafka offset that the caller has. Lists of shards, groups, and Kafka's fetches and commits use it.
- Before HTTP sends a failure that a name's earlier topic could explain, it looks the request's names up afresh. If one has a successor, or the lookup fails, the answer is retryable instead.
- A new HTTP follower or member, and Kafka's CreateTopics and DeleteRecords, always ask.

**Cost.** Two round trips for those failures and requests. A follower that names a topic and has no bookmark gets 503 while the catalogue cannot answer.

**Test.** `a_request_that_went_by_a_names_earlier_topic_gets_no_final_answer`, `a_list_may_name_a_new_shard`, and its script in `testing/reproductions`.
