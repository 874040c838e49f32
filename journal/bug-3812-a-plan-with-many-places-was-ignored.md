# BUG-3812: with over 1,024 places, a reset did nothing and a join never ended

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of the interfaces trimmed each of 1,040 shards at its own place. A reset to `oldest` succeeded and moved nothing, and a join from there wrote plans for ever.

**Cause.** A group may have 2,048 shards, but readers passed over a plan or commit with more than 1,024 places. Its writer did not check.

**Fix.** They may have 4,096. A plan with more, which takes rival raises or a forged bookmark, is refused before it is written, with the error for too many shards.

**Cost.** A forged bookmark in a record can take 4 MiB of memory, where it took 1.

**Test.** `a_group_stores_a_place_for_each_shard_that_it_may_have_and_refuses_a_start_that_it_cannot_store`.
