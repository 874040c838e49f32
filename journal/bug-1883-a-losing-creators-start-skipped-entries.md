# BUG-1883: the start of a region that lost the race to create a group skipped entries

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** With no split, east created a group at the beginning while west created it at the end. East got the group, and never paid its backlog.

**The cause.** The places of every plan were merged. And a member's own first plan ended its check of `--from`, though that plan could still lose.

**The fix.** A proposal's places count only while it wins. A member that requires its start fails with `Exists` if its proposal loses.

**The test.** `a_region_that_loses_the_race_to_create_a_group_moves_no_place_and_is_told`.
