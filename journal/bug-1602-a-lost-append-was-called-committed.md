# BUG-1602: a lost append was called committed

2027-01-08. Severity: critical. Status: **fixed**.

**How it showed.** Number 1 was lost in a crash, and 2 committed on another lane. The next process went on from `next_number()`. From then on `was_committed(1)` was true, so the recipe never sent it.

**Cause.** A lane kept only the highest number of a writer's batches.

**Fix.** A batch [says which numbers it passes over](227-a-writers-name-has-an-owner.md#telling-a-lost-append-from-a-committed-one), and its lane lists those gaps. A later opening is told of them, and can fill them.

**Tests.** `it_is_not_told_that_a_lost_append_was_committed`, `every_answer_agrees_with_the_log_whatever_openings_skip_fill_and_lose`, and planted bugs 1602. In every random seed, a writer now asks about all of its earlier openings.
