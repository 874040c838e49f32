# BUG-1606: a commit's result stayed in the group's log, and its header counted against the user's limits

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** A card number was readable in `_group.pay` after its topic's retention, a trim and `group delete`. An entry near the limit, or with 64 headers, could not go to a dead-letter topic and back.

**The cause.** A commit and its result are one atomic entry, which had the same payload on every shard.

**The fix.** The header names the log's shard, and the head writes only the header there. The limit on size leaves the header out, and so do an entry's lists of headers.
Trimming the log along with the result's topic was the other design. It would have taken the group's places too, and results can go to any number of topics.

**Two traps.** A coordinator finds a decided entry among its own entries after a failover, and would have sent the header alone to the result's lanes. So such a decision is logged whole,
among the record's changes, which no client can read. And a reader of both shards gets two copies, of which it must keep the larger.

Results that earlier releases stored stay in the log until that is trimmed. The first fix hid their header too, so stored entries no longer read back the same.

**The tests.** `the_largest_entry_can_be_a_result_and_none_of_it_stays_in_the_groups_log` and `a_result_is_whole_whenever_its_region_crashes_during_the_commit`.
