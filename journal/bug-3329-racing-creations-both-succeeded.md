# BUG-3329: two racing `CreateTopics` both succeeded, and one got the other's retention

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, one created a topic with a retention of 2 s, and another created it at once with none. Both were told that they had, and the second one's records expired.

**Cause.** The broker looked the name up, and then used the SDK's creation, which succeeds for a topic that exists.

**Fix.** It answers `TOPIC_ALREADY_EXISTS` unless the topic is exactly as asked. Two racing requests for the same settings may still both succeed, which misleads neither about the topic.

**Test.** `test_only_one_of_two_racing_creations_succeeds`.
