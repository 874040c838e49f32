# BUG-3159: the offset for a time can pass a record that its producer dated ahead

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Kafka's offset for a time passes a record with that timestamp or a later one, if that and the next 1,000 records were logged before the time, and none of those has such a timestamp. It can pass a nearer one if those records take over 4 MiB.

**How to avoid it.** Keep producers' clocks right, or ask for a time that is earlier by as much as they can be ahead.

**How it showed.** A review of the manual's caveats found it. The search used only the times at which records were logged, so it passed any record whose producer's clock was ahead.

**Cause.** Only the log's times have an index.

**Fix.** From the first record that was logged since the time, the search reads 1,000 records backwards. While it finds one that is dated late enough, it goes twice as far back from that. This covers a producer that writes steadily.

To be exact it would have to read the partition from its beginning, the bucket included, or the store would have to index producers' timestamps. Neither was built.

**Cost.** A lookup reads 1,000 records or 4 MiB, where it read one.

**Test.** `test_a_time_finds_a_record_that_its_producer_dated_ahead`, whose second case is expected to fail.
