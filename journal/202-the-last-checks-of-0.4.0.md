# What the last checks of 0.4.0 found

2027-01-03. Status: a record. The server and the SDKs last changed at f19182bc, which is *the final code* here. Later commits change only tests and documents.
To repeat a part: `.ci/nightly seeds`, `mutants`, `model`, `failovers` or `audit`.

## Fresh seeds

| Code | Seeds | How many | Failed | Causes |
|---|---|--:|--:|---|
| 2e0de715 | from 73,000,000 | 8,630 | 4 | BUG-683, 684, 685 and 686 |
| 85c88676 | from 74,000,000 | about 5,000 | 5 | BUG-683, 684, and three like 686 |
| The final code | from 75,000,000 | 32,500 | 13 | Below |

We meant to run 50,000 on the final code, and had not reached that when this was written. No seed showed a lost entry or a wrong answer there.

| Seeds | What happens | Bug |
|---|---|---|
| 75002041, 75002297, 75004697, 75010121, 75014745, 75019865, 75026617, 75031081, 75031321 | A heal takes over a second, and a disk is full. | [686](bug-686-a-heal-was-late-as-a-disk-filled.md) |
| 75012873, 75028585 | A heal takes over a second, and a node loses power at about that moment. | [1502](bug-1502-two-heals-took-just-over-a-second.md) |
| 75003468 | Entries wait while a pair of regions is split and many other links are cut. | [685](bug-685-entries-waited-in-a-partial-split.md) |
| 75007291 | A region admits nothing more after accepted losses. | [1595](bug-1595-an-accepted-loss-stopped-admission.md) |

Only 75007291 was traced. The others are matched to their bugs by their messages and faults. About one seed in 2,500 fails,
so a change that gives CI's 2,000 seeds new schedules will often meet one of these bugs.

## Planted bugs

All 452 of 85c88676 were planted: 399 on that commit, and the 53 that need real nodes on 98dc1d68, with the 20 that were new by then. Some ran again later.
Eighteen got past their tests, or past a few hundred seeds, and one no longer built. Each has since been seen caught ([22](22-planted-bugs.md#what-survived-before-040)).
They have not all run on the final code, and that matters: one late fix, the knock of BUG-331, took the force out of two tests. Others may have lost theirs too.

## The rest

| Check | Code | Result |
|---|---|---|
| The 19 large model searches, and 10,000 failovers | 85c88676 | Passed |
| The 65 scripts with which the review of 0.3.0 showed its bugs | The final code | 53 show nothing. Seven stop at a step that a fix refuses, and show nothing once adapted to that. Two show nothing only once they give `admin accept-loss` (BUG-336 and 1480). Three still show BUG-349 and 396. |
| That review's 27 tests | The final code | Passed, three of them with their set-up adapted |
| [The audit](audits-before-0.5.md#version-040) | The final code | No lost entry and no new wrong answer. Of 128 lines, 107 held, 14 were checked in part, four are broken and three are late. |
| [The main job, against 0.3.0](201-what-the-fixes-since-0.3.0-cost.md#the-release-at-c4280b30) | The final code | About 7% more CPU |
| The README's two commands, in fresh clones | The final code | Passed |

In a first run of those scripts, on 85c88676 and with far more work than cores, six more failed or could not be set up. One had two of six disks still full after 120 s. That was not traced.
