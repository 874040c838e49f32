# BUG-3330: adding one partition in Kafka stopped a migration

2027-01-09. Severity: low. Status: fixed.

**How it showed.** In an independent test of MirrorMaker, a source topic went from 3 partitions to 4. No topic of that task was copied any further.

**Cause.** A count could be raised only to a multiple, even in a lax topic.

**Fix.** A lax topic takes any higher count. Groups already go by the greatest common divisor of a topic's counts, since raises in two regions need not divide each other.

**The cost.** After a raise from 3 to 4, a per-key group has one working member until it has passed the raise and any loose period.

**Test.** `test_a_lax_topic_takes_one_more_partition`.
