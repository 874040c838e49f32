# BUG-3761: questions between two regions' heads had no relay

2027-01-09. Severity: medium. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** While two idle regions are in touch only through a third, retention waits for an answer that does not come, so nothing expires.

**How to avoid it.** Mend the link between them.

**How it showed.** A review of the detours saw it. While one link between two regions' heads was cut, an append to a shard that no topic has was never refused.
Questions about totals and retentions went unanswered too.

**Cause.** Records go round a cut by the table of paths, but `send_to_remote_head` always sent directly.

**Fix.** If the head does not answer pings, the message goes by that table. As for records, the relays are nodes of the two regions.

**What is left.** An independent test of the fix cut two regions apart. Their records are pulled from the third, but questions have no such path. `detours/nothing_expires_while_a_third_region_relays.py` is expected to fail.

**Test.** `a_head_asks_another_region_about_a_topic_round_a_cut_link`, with mutant 3761.
