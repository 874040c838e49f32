# BUG-2781: a per-key group got effects before their causes

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In [one run of the audit](520-the-last-audit-of-0.5.0.md#the-wrong-order), such a group committed 19 payments before their orders. An independent test of Kafka's producers then showed it with no fault and no move.

**Cause.** A group parts a class of shards once it has passed a raise, since no later entry is placed by the old count. But a broker went on storing keys on their old shards ([BUG-2601](bug-2601-a-raise-made-kafka-producers-store-records-twice.md)). Lax topics had no check at all.

**Fix.** The broker's client sends such a run only in a **loose period**, which it asks the epoch lane for. A fence begins the period, and another ends it five to ten minutes later. Other regions fence before they admit its entries.
A group keeps each key's shards with one member until it has passed the end. The period's stride is the widest that its keys allow, so a raise from 8 to 16 leaves a group 8 members.

**Rejected.**

- A record cannot be moved, since it must be at the partition and offset that are acknowledged.
- It cannot be refused: see [BUG-3052](bug-3052-a-raise-lost-records-of-kafkajs.md).
- A fixed time of grace fails for a producer that was idle, and keeping the old stride for ever defeats the raise.

**The cost.** Each period takes two fences, at which appends by key pause for a few round trips. Its first run needs the epoch lane. A raised lax topic whose producers use another hash than murmur2 has one period after another.
A topic's definition has a new trailing field.

**No second cause was found.** The audit's run also forced its group to move. [A script](../testing/reproductions/producers/a_forced_per_key_group_keeps_each_keys_order.py) made 36 such moves in three runs, amid splits and raises.
Of 14,290 entries, none lacked a result, and no payment's came first. A new home begins from commits that were stored with their results, so it has each result that it does not repeat.

**Tests.** `a_group_keeps_the_order_of_keys_that_a_gateway_places_by_an_older_count`, and mutant 2781.
