# BUG-3520: counts refused a bookmark from before a raise

2027-01-09. Severity: low. Status: fixed.

**How it showed.** It was a lead from an independent review. Once a topic had gained shards, `count_after` and `offset_of_bookmark` failed with `OtherShards` for a bookmark that `bookmark_at` had given earlier. A reader's own bookmark has every shard that its topic can get, and was accepted.

**Cause.** They count a topic's present shards, and asked the bookmark for a place on each.

**Fix.** Given a whole topic, they take the bookmark to have had nothing of the shards that it lacks. The broker's own form of that rule, for merged topics, is gone.

**Test.** `a_bookmark_from_before_a_raise_has_had_nothing_of_the_new_shards`.
