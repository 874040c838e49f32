# BUG-3092: a restore from a standby's bucket had a topic without its entries

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of restores, east copied a topic and deleted it. The cluster was then restored from far's bucket, to a point before both. The topic was there, with 0 of its 100 entries.

**The cause.** A lane dated its cutoffs by its newest entry. Sweeping a deleted topic counted as no entry, so in an idle lane those cutoffs seemed to lie inside the cut. So did the cutoffs that a new region takes over from another.

**The fix.** A lane that hears of a deletion keeps the cutoffs that the topic had until then. A restore gives those back to every topic that is alive at its cut.
The record builder counts any other rise of a cutoff as an entry, and dates it (BUG-3091).

**Rejected.** Counting the sweep as an entry is not enough. A lane can hear of a deletion before it enters that epoch.

**The cost.** A few bytes in each lane's state for each deleted topic, and a stamp for each of its shards that had been trimmed.

**The test.** `a_restore_undoes_every_later_change_of_a_topic`, from the west's bucket. Mutant 3092.
