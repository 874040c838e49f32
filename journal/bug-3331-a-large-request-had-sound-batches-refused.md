# BUG-3331: after an outage, sound batches of franz-go's were refused for good

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of Kafka's clients hung and restarted the nodes under a producer of 400 partitions. About 2,000 of its records got `MESSAGE_TOO_LARGE`, and hundreds of those were stored.

**Cause.** The 64 MiB for decompression was for a whole request. Every batch after that got the final error, retries included.

**Fix.** That limit is for each batch. A request may expand to 16 times its size, and one such batch more. The rest gets a retriable error, so the first batch always fits.

**The cost.** A large request can take more of a broker's time.

**Test.** `test_no_batch_is_refused_for_good_on_account_of_another`.
