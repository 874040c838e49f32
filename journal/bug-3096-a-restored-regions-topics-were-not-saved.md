# BUG-3096: the recipe for a restored region saved no topic's entries

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of the runbooks started a region on old disks in a split, and appended to a topic. It then followed the manual, whose file of entries to save was empty, and whose next step retires the region.

**The cause.** The recipe read only numbered shards. Nor could any other have done better, since a client refused every lookup of a topic in a stopped region.

**The fix.** A stopped region lists its topics and looks them up, from any replica that has the lane's history. A name that it lacks still gets "the region has stopped". The recipe reads each topic.

**The cost.** None.

**The tests.** `a_stopped_region_lists_its_topics_and_gives_their_entries`, and `every_recipe_works_as_it_is_written`. Mutant 3096.
