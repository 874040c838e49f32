# BUG-4764: a blocked channel went unreported while the link's other direction was cut

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** [BUG-3587](bug-3587-a-link-that-drops-large-packets-begins-no-detour.md)'s script showed its bug on an overloaded machine, and again in three runs of three on a starved core ([900](900-an-independent-test-before-0.7.0.md)).
Atomic appends between the link's two heads ended as unknown for as long as the run lasted, even with 20 s to finish. No answer was wrong.

**Cause.** A node that is short of CPU writes several small messages at once, so the link stalled one end's control channel too. The other end's control channel went on, and only its data channel stalled.
That end must tell its peer, which then asks for a detour. But it told only a peer that it heard directly, to leave out one that has just started. So one direction had a detour, and the other never got one.

**A wrong guess** was that the script's 4 s were too short. They are at `nice` 19 beside a busy loop, where it fails with no fault at all. But at 16 it passed with no fault, and with a plain cut.

**Fix.** A peer that is heard only by a detour is told too.

**Test.** `a_region_serves_though_a_link_loses_its_data_channel_one_way_and_everything_the_other`, with mutant 4764.
