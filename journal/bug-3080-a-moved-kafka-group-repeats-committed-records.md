# BUG-3080: a moved Kafka group repeats committed records

2027-01-09. Severity: critical. Status: **fixed**.

If two regions wrote a partition concurrently, a Kafka group that moved could get committed records again, even without force.

**How it showed.** In an independent test of regions, one concurrent remote record made a group repeat 100 of 100.

**Cause, from reading.** The regions order the partition differently, so a commit becomes the offset of its first missing record. A fetch names no group, so the broker cannot leave the later ones out.

**Why no fetch can be filtered.** Take two groups that stand at the same offset, of which only one has had the later records elsewhere. If their consumers share a host and a token, and have librdkafka's defaults, their fetches are the same.
Each has a connection of its own for those, apart from its coordinator's. One answer must serve both, so it repeats records for one, or skips them for the other.

| Way to tell them apart | Outcome |
|---|---|
| Match a fetch with a member, by its token, host, client id and offset | Tried on real processes, by giving two groups one client id under the present filter. The other group lost 100 of its 101 records. |
| Give a commit a leader epoch that names its group, for the client to send back | Tried with librdkafka against Apache Kafka. It went from `OffsetFetch` straight to `Fetch`, with no `OffsetForLeaderEpoch` to carry it. |
| Go by Java's default client id, which has the group's name | Not built. A member that seeks to that offset, to rebuild its state, sends the same fetch as one that resumes, and would lose records. |
| Before an unforced move, let the old home work on to a place that is a prefix of both regions' orders | Measured on real processes, 60 ms apart, with both writing for 10 s. At 20 records a second each, 101 of 434 places were such prefixes. At 100 and at 500, only the end was, so the move would wait for the writers to stop. A takeover also has no member left to work on. |
| Refuse an unforced move if a committed record lies beyond the offset at which the group would resume | Built, as an independent reading proposed, and undone. In two tests of a takeover after a healed split, the new region's member never got a partition. The old home has no member left to work on, and the new region's order is fixed, so the refusal lasts. The group then works nowhere until an operator forces the move, which repeats the same records. |
| Give the group offsets of its own | Not built. Its lag would be wrong, and so would any offset that its program stores. |

**Fix.** `OffsetFetch` names the group and the client, and its search already counts the repeats. So it refuses the offset, and the node's log names three ways on. See [605](605-refusing-a-kafka-group-its-place.md).

**Test.** `test_a_moved_group_repeats_nothing_unless_an_operator_accepts_that`, and its script in [testing/reproductions](../testing/reproductions/list.txt). The script now takes the error, and then tries the client id, or force.
