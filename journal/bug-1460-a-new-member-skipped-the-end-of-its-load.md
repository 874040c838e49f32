# BUG-1460: a new member sometimes skipped the end of loading its group

2027-01-03. Severity: high (a wrong answer). Status: fixed.

**How it showed.** In an independent review of [BUG-349](bug-349-a-member-gets-an-effect-before-its-cause.md)'s mark, the group seeds were made to treat each new member as a restart of the earlier ones.
In seed 12, a new member's first entry went back in the order, and did not have `starts_anew`.

**Cause.** A member loads its group's log 64 records at a time. If the load ended on the last step of such a turn, it said that it was still pending, though the log counted as loaded.
The member then skipped what it does after a load, and so did not know that it was a newcomer. From reading, it also missed who the other members were, so it could take live ones for dead, and their
uncommitted work was repeated. That part is in 0.3.0 too.

**Fix.** A load says that it has ended in the same step in which it ends.

**Tests.** `a_new_member_is_told_that_its_order_starts_anew_however_long_the_groups_log_is` failed before the fix, after 62 commits. Mutant 1660. The group seeds keep their new check.

**Cost.** None.

**Review.** An independent review read the fix and both of its callers, and the five other loops in the SDK and storage that take a constant number of steps. None skips anything when it ends on its last step. It wrote no new test.
