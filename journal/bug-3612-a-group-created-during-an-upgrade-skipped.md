# BUG-3612: a group that both sides created during an upgrade skipped entries

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the upgrade created a group from `end` in an upgraded region, and later in one on release 0.5. No member got the 20 orders between the two starts.

**Cause.** A plan from before format 7 counted as work from the beginning.

**Fix.** Such a plan's start is the lowest root of its forks, which release 0.5 stored at each creation and reset. A commit now always names its start, and one that names none counts from that of its own region's last old plan.
If that is in doubt, its work is done again. A plan whose roots may have been dropped, or that is from before 0.5, still counts from the beginning, since it stores nothing else.

**A wrong guess.** The first fix kept one such start for all regions. An independent test showed far's last commit counting from east's earlier start, so that a third region skipped 19 orders.

**Cost.** A few bytes in each plan and commit.

**Test.** `an_old_plan_and_its_commits_vouch_for_nothing_before_their_start`, and two scripts in [testing/reproductions](../testing/reproductions/list.txt). Of the second fix, only the script was seen to fail.
