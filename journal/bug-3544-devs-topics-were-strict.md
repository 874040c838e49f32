# BUG-3544: topics that `dev` created on first use were strict

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** It was found by reading. The manual says that topics which Kafka's clients create are lax.

**Cause.** Metadata created them with the SDK's default.

**Fix.** It asks for a lax one, as CreateTopics does.

**Cost.** Such a topic refuses reads by key.

**Test.** `test_a_topic_that_dev_creates_on_first_use_is_lax`.
