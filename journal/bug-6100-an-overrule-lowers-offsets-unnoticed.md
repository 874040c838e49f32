# BUG-6100: offsets that fall only by an overrule go unnoticed

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** From reading BUG-5305's fix. It was not shown on real processes.

**Cause.** Only a group's own commits were compared. A Streams program's changelog has none, so its offsets could fall unnoticed if only its lane had been overruled in the old region, or if the inputs were topics from 0.6.0.
The check of a joiner went by the regions' order, so one that was refused only for an overrule still took the group.

**Fix.** `group/falls.rs` judges both. A region's roster already says which protocol its members had, and whether the region had been overruled. Streams is refused the commits of a later region, or of one that has been overruled. A joiner's commits are held against the real numbering.

**Cost.** A Streams program that leaves an overruled region needs `lower-offsets accept` even if none of its changelogs was renumbered, and so does one that moves to an earlier region with only old topics. A joiner that would take an idle group looks up its topics. Nothing new is stored.

**Test.** `streams_is_refused_wherever_its_changelogs_may_have_had_higher_offsets`. No test has a joiner after an overrule.
