# BUG-3701: a new region took a group that it had yet to copy

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** A trial of the gaps in [BUG-3324](bug-3324-a-forced-move-rolls-back-streams-state.md)'s fix added south behind 40 MB of history, and cut it off after 6 s of copying. A join as Kafka Streams then succeeded there, though the group's home was east.
South had created the group as in a split. That claim outranks east's, and overrules the commits and state that south lacks.

**Cause.** [A new region](bug-3112-a-new-region-served-a-deleted-topic.md) joined once it had read the older regions' epoch lanes. Those are small, and are read ahead of the lanes that hold entries. So it served topics while their entries were still on the way, those of groups' logs included.

**Fix.** It joins only once its readers have all that each living older region logged before that region admitted it. The manual already said so.

**Cost.** A new region serves no topics until it has copied its backlog. Before, it often served them within seconds.

**Test.** `joining::a_new_region_serves_no_topic_until_it_has_the_old_ones_entries`, and mutant 3701.
