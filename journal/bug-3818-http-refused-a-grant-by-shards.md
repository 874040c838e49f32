# BUG-3818: HTTP refused a grant that named each shard of a topic

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** An independent test of grants gave a token `orders/0-3`, which was all of `orders`. The command line appended and read by key, and HTTP answered 403.

**Cause.** HTTP checks grants before it reads a body, and asked there for the whole topic, with any shards that it might gain.

**Fix.** It asks for the shards that the topic has. A token with fewer must still name them, since a batch's keys are in its body.

**Test.** `a_grant_of_each_shard_of_a_topic_covers_its_name`.
