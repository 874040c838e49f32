# BUG-3131: one Kafka request exhausted a node's memory

2027-01-09. Severity: high. Status: **fixed**.

**How it showed.** An independent test of access sent under 1 MiB with a token that had no grants, and the node passed 3 GiB.

**Cause.** A name of 500 KB was copied into the error of each of 30,000 partitions. Producers' and consumers' tables could copy it too.

**Fix.** Every kind of request is measured as it is decoded. A name may have 4 KiB, and counts once for each item under it, against 32 MiB for the request.

An independent test of that fix still took a node past 3 GiB, with forgotten topics and tagged fields, which no handler reads. The decoder's input now counts every field, and ends at the limit.

**Cost.** A merged topic's name may have only 4 KiB.

**Test.** `test_an_overlong_name_is_not_copied_for_each_partition`.
