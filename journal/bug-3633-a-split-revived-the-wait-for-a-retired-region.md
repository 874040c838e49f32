# BUG-3633: a split made a region wait again for one that was retired

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of shipping retired a region, and much later split the other two. Settled topics became unsettled, so a key's bookmark repeated 18 of 20 entries.
A name's owner could not learn that a number was not committed, and a deleted topic's name was not free.

**Cause.** A retired region counted as written off only while every survivor answered, and had the same of it. Nothing remembered that they once had.

**Fix.** The controller records it in the map, which gains a field in format 7. Topics, names and raises go by that. Retention still goes by the present agreement, since a region that is added needs the retired one's entries.

**Test.** `a_split_does_not_make_a_region_wait_again_for_one_that_was_retired`, with mutant 3633.
