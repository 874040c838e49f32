# BUG-4760: a pause was taken for a split, and a group was created twice

2027-01-10. Severity: critical (duplicated results). Status: **fixed**. Release 0.6.0 has the same code.

**How it showed.** From reading, while [BUG-3634's script was traced](900-an-independent-test-before-0.7.0.md), and then on real processes. With every link up, a region was copying a backlog that held a group, and a member started there.
Its process was paused for 11 s, or its region's nodes were. It then created the group anew, and 100 of 100 orders were invoiced twice. Promise 14 allows that only in a split.

**Cause.** A new group's first member takes silence for a split, as promise 8 makes it. It misjudged that in three ways.

| What it went by | What else gives that |
|---|---|
| Ten seconds on its own clock with no progress | Its own pause |
| The same | An outage of its own region, in which it gets no reports, or nothing can be admitted |
| One round of reports in which no region is in reach, once the wait was a second old | Any pause of 1.2 s at either end. The second of patience was counted from the start of the wait, so after a second it had none. |

Kafka's groups treat the timeout as an error and ask again, so only the third way reached them.

**Fix.** `HearFromRegions` begins its wait again after a poll that is a second late, and after each round of reports in which a local lane is not serving. The reports must show a split for a whole second.

**Cost.** With several regions, no group is created while a lane of the member's region is down. Its proposal could not have left the region then.

**What is left.** Another region, or the only relay to it, that is silent for over 2.2 s cannot be told from a split.

**Tests.** Four in `group_regions/catching_up.rs`, from `nor_does_one_whose_member_is_paused_meanwhile` on. Each part of the fix was switched off in turn, and failed at least one. There are three mutants, and a script in [testing/reproductions](../testing/reproductions/list.txt).
