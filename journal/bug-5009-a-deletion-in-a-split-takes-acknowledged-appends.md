# BUG-5009: a deletion in a split takes acknowledged appends

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs deleted a topic on one side of a split. The other side then acknowledged 100 appends, and after the heal they were in no region. The manual said so, but nothing warned the operator.

**Cause.** A deletion asked no other region.

**Fix.** The client logs a mark in the catalogue, and deletes only once every living region has answered it. That is so in every interface. `--force`, `force_delete_topic` and `force=True` skip the wait, and the error names the first.
Going by whether a region seems reachable was rejected. A split shows only after a second or so, and a region behind a long backlog is reachable but would not hear for minutes.

**With other events.** A retired region is not waited for, and one that is being added is. A full disk on either side can stop the answer, so a deletion that is meant to free one may need `--force`.
The topic is bound before the wait, so a later one of that name is never taken. The deletion itself is logged as before, so raises, growth, restores, overrules and quotas see nothing new. An erasure of a living topic is not refused, since it is meant to take those entries.

**What is left.** A split that begins between the answer and the deletion's arrival has the old result. That is about one round trip.

**Cost.** A deletion takes a round trip to every region, and is unavailable in a split unless it is forced.

**Test.** `a_deletion_is_refused_until_every_living_region_answers` in [`topic_deletion.rs`](../testing/sim/tests/sim/topic_deletion.rs), and [`sdk/a_deletion_in_a_split_takes_acknowledged_appends.py`](../testing/reproductions/sdk/a_deletion_in_a_split_takes_acknowledged_appends.py).
