# BUG-3580: a cut of one channel began no detour

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** A review of [BUG-3121](bug-3121-one-cut-link-stopped-a-region.md)'s fix found it by reading. If a proxy or a firewall drops only the data connections between two heads, their atomic appends and epochs stop, as in that bug.

**Cause.** Any message counted as proof that the whole link worked.

**Fix.** Only the control channel counts, since it is never quiet. A sender whose data or bulk channel has had no acknowledged connection for a second says so on the control channel, and the receiver then asks for a detour.
Heartbeats on every channel would have done too, but they would cost an idle region, and would queue behind large records.

**Cost.** Such a cut holds up its two heads for about 3 s, on real processes. A healthy region sends nothing more.

**Test.** `a_region_serves_though_one_channel_of_a_link_is_cut`.
