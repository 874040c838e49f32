# BUG-3547: a join from `oldest` moved another region's places

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** It was suspected from reading. On real processes, east kept entries for 12 s and far for ever. The group's places expired in east, and after a join from `oldest` there, no member got far's 20 orders.

**Cause.** The new plan claimed to stand for the whole log, expired records included. Far loaded from that plan, and so never read its own older one.

**Fix.** A plan names its gap: the records that its author could not read. Later plans inherit it. A region that loads such a plan, and has some of those records, reads its whole log, and the two starts then merge as any rivals' do.
Its next plan fills the gap for all. A standby writes one at once, so the home cannot go on past a backlog unawares. The home's member then gets `Trimmed`, and the standby takes over.

**Rejected.** Letting the plan claim only what was read leaves the expired region unable to load it.

**Cost.** While a gap lasts, a load opens one more reader, and the group is not loaded in bulk. It lasts until a reset if no region can fill it. A region that could, but has no member, reads the whole log for each description.

**Test.** `a_join_from_the_oldest_where_a_group_has_expired_moves_no_other_regions_places`, and the script in [testing/reproductions](../testing/reproductions/list.txt).
