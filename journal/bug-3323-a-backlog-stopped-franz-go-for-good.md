# BUG-3323: after a short outage, a franz-go producer never delivered again

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of Kafka's clients paused the nodes for 6 s, under a producer of 96 partitions. Most of its records were never answered.

**Cause.** franz-go fills a request up to Kafka's limit of 100 MiB. The broker closed the connection at 16 MiB, and got the same request again.

**Fix.** A `Produce` request may have 100 MiB. Decoding stops after a million fields, so that a large request cannot expand to gigabytes.

**The cost.** One request can hold 100 MiB of a broker's 256 MiB for requests.

**Test.** `test_a_request_may_have_a_backlog_of_many_partitions`.
