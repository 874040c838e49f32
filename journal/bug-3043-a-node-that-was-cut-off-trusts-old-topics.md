# BUG-3043: a node that was cut off gives final answers about a topic's earlier form

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** An HTTP node that was cut off while a topic was created again or raised answers "deleted", "trimmed" or "no such shard", and calls that final.

**How to avoid it.** Ask again, or ask another node.

**How it showed.** An independent test of HTTP isolated one node for three seconds.

**Cause, from reading.** `HttpCaller::shards` trusts its client's cache. Kafka's listener probably does too.

**Remedy.** Not tried: look the name up afresh before any such answer.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
