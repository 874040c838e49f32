# BUG-391: a slow link held up two regions whose own link was fast

2027-01-02. Severity: medium (late). Status: fixed.

**How it showed.** In the simulator, east wrote four times what its link to far could carry, and central fell 2.1 s behind east on a link with no limit. With a link that carried small
messages and no records, far got nothing for 30 s, though central had it all. A dead link did neither.

**Causes.** A region admitted no more than 200 epochs beyond what the other regions had copied, so the slowest link set everybody's pace. And a gateway left its source only if that fell silent.

**Fix.** The pacing of admissions is deleted. A gateway that gets under half of what it is offered in a second, and under 4 MiB, asks the other regions, and pulls from the first that has the
records (`shipping/detour.rs`). It goes back after 10 s, or at once if that is no faster.

If next to nothing has come over a link for 2 s, for any stream, the fault is more likely one node's. The gateway then tries the origin's other replicas too, and if that fails, asks its own peers, one of which
stands in for it (BUG-363). A backlog ([BUG-601](bug-601-a-queue-was-taken-for-a-blocked-link.md)), and records that turn out to have been queued, lengthen those 2 s. Without that, a catch-up on a region's own thin link took 113 s instead of 46.
While it seeks a way, a source is logged only once it delivers, and only the gateway reports the stall.

`strand_a_copy` in `histories.rs` had relied on only the gateway pulling after a long loss of records. It now lets the records through to one member, and asserts that.

**Tests.** `entries_go_round_one_nodes_link_that_carries_no_bulk_with_two_regions`, `entries_go_round_any_one_node_whose_links_carry_no_bulk`,
`a_region_on_a_thin_link_does_not_hold_up_the_other_two` and `entries_go_round_a_link_that_carries_no_bulk` in `testing/sim/tests/sim/slow_heals.rs`, and mutants 591.

**Cost.** A region's entries depend on all that it has admitted, so a region that is slow by every path now gets its neighbours' entries no sooner than the backlog that they depend on.
If a region's own link is the limit, each gateway tries detours, and what was on its way then crosses twice, which made one catch-up a third longer. In `trying_detours_does_not_lengthen_a_catch_up_on_a_regions_own_thin_link` it takes about 40 s, not 32. `Copied` between epoch lanes is no longer sent, and is ignored.

**What was left.** While a link stays slow, a gateway tries it again every 10 s, which delays entries by a second or two. A feed that gets over 4 MiB a second is never moved, though another path may be faster.
A link that carries no bulk delays entries by up to 4.2 s in the test, and a dead one by under 2. With two regions there is no way round a link that is slow and still carries over 32 KiB a second
(`entries_go_round_one_nodes_slow_link_with_two_regions`).

**Review.** An independent review drained backlogs over six kinds of link. Where a region's own link was the limit, detours made a catch-up up to three times as long ([BUG-510](bug-510-detours-filled-a-thin-link-with-repeats.md)).
One node's link that loses its records, with two regions, stopped all entries, and that has since been mended.

**The rest, 2027-01-08.** A slow path is left only for one that a probe has shown to be faster, with two regions as with three ([292](292-one-table-of-paths.md)).
