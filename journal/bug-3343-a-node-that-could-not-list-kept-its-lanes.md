# BUG-3343: a node that could not list the bucket kept its lanes

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of failing buckets, one node of four was refused every LIST. It still led two lanes after 100 s, and a restore had 1 of 101 entries.

**The cause.** Failed surveys did not count against a node, and each upload that it made for another head ended its run of failed writes.

**The fix.** Surveys and manifests each have a run of failures of their own.

**The cost.** Such a node gets lanes again only ten minutes after its last failure, or at a restart, like one that could not write.

**The test.** `a_lane_is_backed_up_though_its_head_cannot_list_the_bucket`. Mutant 3262.
