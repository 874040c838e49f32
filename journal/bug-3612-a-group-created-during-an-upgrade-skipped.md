# BUG-3612: a group that both sides created during an upgrade skipped entries

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** If both sides of a split created a group under release 0.5, and one worker died before its next plan, a third region can skip the entries between the two starts after the upgrade.

**How to avoid it.** Heal any split before you upgrade, and reset such a group to the earlier start.

**How it showed.** An independent test of the upgrade created a group from `end` in an upgraded region, and later in one on release 0.5. No member got the 20 orders between the two starts.

**Cause.** A plan from before format 7 counted as work from the beginning.

**Fix.** Such a plan's start is the lowest root of its forks, which release 0.5 stored at each creation and reset. A commit now always names its start, and one that names none counts from the old plans' start.
A plan whose roots may have been dropped, or that is from before 0.5, still counts from the beginning, since it stores nothing else.

**Cost.** A few bytes in each plan and commit.

**What is left.** An independent test of the fix found that `Progress::legacy_start` is that of any region's last old plan. It should be kept for each region.

**Test.** `an_old_plan_and_its_commits_vouch_for_nothing_before_their_start`.
