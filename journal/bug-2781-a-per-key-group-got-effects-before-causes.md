# BUG-2781: a per-key group got effects before their causes

2027-01-08. Severity: high. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A `per-key` group can get a key's entries out of order, if its topics get more shards while Kafka's producers are running.

**How to avoid it.** Stop Kafka's producers before you raise a count, or keep the group's default order.

**How it showed.** In [one run of the audit](520-the-last-audit-of-0.5.0.md#the-wrong-order), such a group committed 19 payments before their orders.

**Cause.** It is not traced. A Kafka producer can put a key on its old shard after a raise ([BUG-2601](bug-2601-a-raise-made-kafka-producers-store-records-twice.md)), which fits the one record that the audit named.
But the run also forced the group to move, so a fault in the group is not ruled out.

**Test.** `kafka_clients.py 40 --outages` showed it once, on `419f8a18`. Six short runs with more raises did not. It has no script in the simulator.
