# BUG-3815: a refused join blocked trims

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** In an independent test of tokens, two joins were refused: one could not read the group's log, and one named the wrong topic. Trims behind snapshots of the topics that they had named then failed.

**Cause.** A join tells the catalogue its topics before it is judged, and the catalogue never forgets one.

**Fix.** Nodes take those topics only from a token that may read the group's log. A join that names a topic which the catalogue lacks first loads the group, and is refused there.
At first that load let an expired group pass, as another independent test showed. It now allows only what the member will.

**Cost.** A join makes one more lookup. Two joins that race to create a group still leave both of their lists, since either may win.

**Test.** `a_join_that_names_the_wrong_topic_leaves_no_mark_in_the_catalogue`, and for the token, `a_refused_join_still_blocks_trims.py`.
