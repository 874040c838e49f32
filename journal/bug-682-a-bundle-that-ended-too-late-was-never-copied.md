# BUG-682: a range stayed short of a copy, since its bundle ended too late

2027-01-02. Severity: medium (a repair never ends). Status: **fixed**.

**How it showed.** In seed 875, one range of a destroyed region's stream stayed short of a copy, so `status` was never healthy. The same node asked for it a dozen times a second.

**The cause.** Its holders had it only in a bundle, which went on into epochs that the region will never admit. A node takes records beyond a gap only if all of the gap is admitted (H3), and it judged that by where the bundle ends.

**The fix.** It also takes a bundle that has an admitted entry, since nothing before that can be later.

**The test.** Seed 875, in `regressions.txt`, and mutant 882. There is no script, so a later change may move the seed off this case.

**The cost.** None.

**What 0.4.0 left.** From reading: a bundle whose admitted records have no plain entry is still refused. No test shows it.
Scripts destroyed a region after atomic appends, or appends to another lane, and then wiped or drained the holders one by one. Every range was repaired, so they did not reach that case.

## Closed in 0.5

A node that cannot tell whether the gap before a bundle is admitted now first copies the record before it, whose header says so.
The test is `a_range_is_repaired_from_a_bundle_with_no_admitted_entry`, with mutant 1667. [journal/222](222-finishing-the-fixes-of-lasting-stalls.md) says what it does not show.
