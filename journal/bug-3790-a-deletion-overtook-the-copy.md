# BUG-3790: a deletion overtook the entries before it

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** It was noted with BUG-3091's fix, and a script then showed it. East copied a topic and deleted the original, while one lane's entries were slow to reach the west.
Once east was lost, or the cluster was restored from the west's bucket, neither topic had the entries.

**Cause.** A region reads another's definitions ahead of admitting their epochs, and obeyed a deletion at once.

**Fix.** K7. It now obeys a deletion in the record that admits its epoch. A new region does not finish joining while one waits.

**Cost.** A deletion frees another region's disks, and the name, only once the backlog before it has crossed. To free a full region sooner, delete the topic there too.

**What it leaves.** A shorter retention is still taken early, and counts from then. It was not held back, because `default` may be longer or shorter than an age, and a longer one must not wait (T9).

**Test.** `a_deletion_waits_for_the_entries_before_it_whether_its_region_is_lost_or_restored`. Mutant 3790.
