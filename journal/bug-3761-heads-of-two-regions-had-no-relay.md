# BUG-3761: questions between two regions' heads had no relay

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** A review of the detours saw it. While one link between two regions' heads was cut, an append to a shard that no topic has was never refused.
Questions about totals and retentions went unanswered too.

**Cause.** Records go round a cut by the table of paths, but `send_to_remote_head` always sent directly.

**Fix.** If the head does not answer pings, the message goes by that table. As for records, the relays are nodes of the two regions.

An independent test of that fix cut two regions apart. Their records were pulled from the third, but questions had no such path, so nothing expired while both were idle.
Since 2027-01-10 a head with no path hands its message to the last node whose pong said that it reaches that region, and that node passes it on.

Putting third regions in the table of paths was the other option. Pulls use that table too, and would have been relayed where the third region has a copy to serve.

**The limit.** A message passes one third region, not two. Nor does news of what a region has admitted go further in pongs, and `status` calls two such regions split.

**Tests.** `a_head_asks_another_region_about_a_topic_round_a_cut_link` and `a_head_asks_another_region_through_a_third`, with mutants 3761 and 4435.
