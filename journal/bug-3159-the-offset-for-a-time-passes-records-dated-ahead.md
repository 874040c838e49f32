# BUG-3159: the offset for a time passed a record that its producer dated ahead

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** A review of the manual's caveats found it. The search used only the times at which records were logged, so it passed any record whose producer's clock was ahead.

**Cause.** Only the log's times have an index.

**Fix.** A broker reads the partition from its oldest record as far as the answer, and keeps the latest time of each 2 MiB in memory. Later searches read one such stretch, or what is new. A search that its client abandons leaves its progress for the next.

| Other design | Why not |
|---|---|
| Reading backwards from the log's time, while records are dated late enough | It was the first fix, and passed a record that 1,000 others followed. |
| An index in the store | Each replica would parse every entry, remote ones included, and what is already stored would have none. |
| Having brokers note how far ahead each topic's producers were | It misses older records, and those of the SDK and HTTP. |

**Cost.** After a broker starts, or first leads a partition, its first search for a recent time reads the whole partition, the bucket included. That took 1.3 s for 900 MB of large records in memory, in a debug build, and later searches 0.04 to 0.2 s.
On a large partition the client times out, and must ask again until the broker has caught up.

**Test.** `test_a_time_finds_a_record_that_its_producer_dated_ahead`, and the next test.
