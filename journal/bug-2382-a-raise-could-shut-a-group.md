# BUG-2382: a raise could shut a group for good

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** By reading the code. Once raises gave a group's topics over 2,048 shards, nobody could join it.

**Cause.** Only joining checked the limit.

**Fix.** The epoch lane refuses such a raise, going by the topics that each group has named in the catalogue.

**Test.** `a_raise_that_would_shut_a_group_is_refused`.

**What is left.** A region cannot count raises or groups that it has not heard of. A group from before format 6 names no topics.
