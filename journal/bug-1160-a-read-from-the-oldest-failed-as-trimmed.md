# BUG-1160: a read from the oldest entries could fail as trimmed

2027-01-02. Severity: low. Status: fixed. It was never released.

**How it showed.** A review of [BUG-383](bug-383-a-follower-holds-hundreds-of-megabytes.md) suspected it, and the simulator showed it. Some shards of each lane were trimmed at one place, and one lane's retention
was behind the other's. A reader from `oldest` failed with `Trimmed`. No entry was skipped in silence.

**Cause.** A reader that will share cursors must first hear what retention has dropped, since some shards join late. It judged that by the number of cutoffs, but one cutoff makes a part on each lane.

**Fix.** It counts the parts as the merge will.

**Test.** `a_read_from_the_oldest_hears_of_retention_before_it_shares_cursors` (mutant 1360).

**Cost.** More readers from `oldest`, chiefly over HTTP, wait for a first page of each stream before they skip what is trimmed. That page may have to come from the bucket.

**Review.** An independent review ran 300 seeds with random cutoffs, lanes, regions and sizes of reader, and one lane's retention behind. One read failed with `Trimmed`, and rightly: retention overtook it after several pages. With mutant 1360, five failed.
