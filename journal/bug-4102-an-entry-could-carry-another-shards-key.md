# BUG-4102: a read by key lacked an entry with that key

2027-01-10. Severity: critical (a wrong answer). Status: **fixed**.

**How it showed.** `shards=orders/0&key=ann` was acknowledged on a strict topic, though `ann` belongs on another shard. A read by that key lacked the entry. Kafka's port refused the same record.

**The cause.** Only Kafka's port compared a key with the shard that its client chose.

**The fix.** `ClientCore::check_key` uses the same test, `Topic::may_have_placed`, for sessions, named writers, batches, runs and groups' results. An entry that names only whole topics skips it, so the common path hashes its key once.

**A relative.** `orders.key("bob")` with the entry's key `ann` has the same result, and is refused too. Named keys are compared by hash and not by shard, so a program does not work by luck until a raise.

**What stays allowed.** A transfer is on two keys' shards and carries one key. An entry for `orders.key("ann")` and `stock.key("pen")` can carry only one, so it need not be on the shard that `ann` has in `stock`.
A shard from a count before a raise is taken, since readers of the key cover it.

**The test.** `an_entry_that_a_read_by_its_key_would_lack_is_refused`, and planted 4102.
