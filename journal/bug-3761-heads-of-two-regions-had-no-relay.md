# BUG-3761: questions between two regions' heads had no relay

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** A review of the detours saw it. While one link between two regions' heads was cut, an append to a shard that no topic has was never refused.
Questions about totals and retentions went unanswered too.

**Cause.** Records go round a cut by the table of paths, but `send_to_remote_head` always sent directly.

**Fix.** If the head does not answer pings, the message goes by that table. As for records, the relays are nodes of the two regions.

**Test.** `a_head_asks_another_region_about_a_topic_round_a_cut_link`, with mutant 3761.
