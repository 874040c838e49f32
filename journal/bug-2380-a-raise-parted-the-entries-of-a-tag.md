# BUG-2380: a raise parted the entries of a tag, and guards passed wrongly

2027-01-08. Severity: high. Status: fixed.

**How it showed.** Ten appends to a topic of one shard had ten keys, one tag and one bookmark. One won. After a raise to 8 shards, six won. Tagged appends without keys that were in flight at the fence went to all 8.

**Cause.** Tags belong to shards, and a raise kept only those that move with one key. The check for a missing key ran only when an append was first submitted.

**Fix.** On a raised topic, each tag and guard must be on the shard that its name has as a key, however the entry's shards were chosen. That is checked each time an append is queued. Journal 410 has the other options.

**Test.** `a_tag_that_several_keys_shared_on_one_shard_never_has_two_winners` and `tagged_appends_without_keys_that_a_fence_refuses_do_not_scatter`.

**What is left.** A raise does not warn that such tags are in use, since lanes know only their hashes.
