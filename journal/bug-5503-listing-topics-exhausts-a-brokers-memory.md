# BUG-5503: listing topics exhausts a broker's memory

2027-01-10. Severity: high. Status: fixed.

**How it showed.** An independent test of the stated limits. 1,000 connections each asked for the metadata of 9,000 topics, as sarama does when it connects. The node passed 3 GiB, and was killed.

**Cause.** Each request paged through the catalogue by itself, and held its copy meanwhile. Its answer was charged only once it was whole.

**Fix.** Requests share one lookup, which began after they asked. Each then counts its topics and partitions, and waits for 256 bytes apiece from a pool of 256 MiB, before it builds its answer. Once that is encoded, it keeps only its real size until it is sent.
`Metadata`, named topics included, `DescribeTopicPartitions`, `ListConfigResources` and `DescribeLogDirs` all do so. An answer of up to 1,024 items never waits. The script's node now peaks at 717 MiB, from 391, and answers all in 14 s.

The pool is a new one. Waiting in that of decoded requests could deadlock, since each waiter holds some of it. In that of fetched records, fetches would queue behind listings.

**With other features.** A lookup is never older than its request, so raises and deletions show as before. If the epoch lane is down, the waiters share one timeout, and do not add theirs up.

**Cost.** An answer of over a million topics and partitions is refused. A broker keeps its last lookup. The ports still have separate budgets, which are not sized from the machine.

**Tests.** `test_listings_wait_for_their_memory_and_are_all_answered`, and `limits/listing_topics_exhausts_a_brokers_memory.py`.
