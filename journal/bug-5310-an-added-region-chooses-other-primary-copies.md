# BUG-5310: an added region chooses other primary copies

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** In an independent test of growth, a topic was raised from 4 partitions to 6, and a region was added. It gave old atomic entries' keys to other partitions, so a consumer that moved counted some twice and others never.

**Cause.** An entry's primary copy goes by the count that its region used then. A region learned another's first count only from that one's first definition, which retention had taken.

**Fix.** The definitions that are logged again for a new region carry each origin's first count. They merge by the lowest, since counts only rise.
The new region answers no lookup until it has joined (K5), which it does only after those definitions, so it never goes by the raised count meanwhile.

**Cost.** A trailing field in the definition of a topic that was raised or had rival counts, which the older regions log once more when it comes back. It adds no wait.
A backup has the field with the definition. Trims, erasures, growth, overrules and quotas have no bearing on it. A region that 0.7.0 added learns the counts only once another is added.

**Tests.** `a_new_region_finds_a_key_where_it_was_before_a_raise`, mutant 5310, and `growth/an_added_region_gives_an_atomic_entrys_key_to_another_partition.py`.
