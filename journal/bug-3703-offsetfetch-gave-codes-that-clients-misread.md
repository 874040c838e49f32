# BUG-3703: OffsetFetch gave codes that clients misread

2027-01-09. Severity: high. Status: fixed.

**How it showed.** [A review of the listener's codes](541-what-kafka-clients-do-with-other-codes.md) gave each code to seven clients. After `UNKNOWN_TOPIC_OR_PARTITION` for a whole request, aiokafka ignored its commits and followed `auto.offset.reset`.
After `NOT_COORDINATOR`, librdkafka gave its program an error, and did not ask again.

**Cause.** A commit from another region must be translated, and one topic's failure in that became the whole request's. A topic that is deleted just then gives the first code, and one that the token may not read hid every other commit.
Any outage gave the second, though every broker answers this request.

**Fix.** A topic's error goes only to its own partitions, and a list of all commits leaves those out, as in Kafka. An outage gives `COORDINATOR_LOAD_IN_PROGRESS`. A broker that is out of touch with its region closes the connection.

**Tests.** `test_one_topics_error_hides_no_other_topics_commits` and `test_an_outage_does_not_send_a_request_for_commits_to_another_coordinator`. The race with a deletion was not shown on an unchanged broker.
