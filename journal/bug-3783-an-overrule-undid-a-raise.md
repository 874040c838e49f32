# BUG-3783: an overrule of the epoch lane undid a raise

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of overrules raised a topic from 2 shards to 8, sold 40 seats, and put the epoch lane's disks back. A read from the beginning gave 11 of the 40 with no error, and 29 seats were sold twice.
A topic whose deletion was lost was listed, and refused appends.

**Cause.** The other lanes still had the higher count and the deletion, but nothing asked them.

**Fix.** K6, in `region/epoch/lost_topics.rs`. Each lane keeps the definition of every raised topic. An epoch lane that has lost records answers nothing about topics until every lane has sent those, and its deletions.

**Rejected.** Raising the topic again to the lanes' count needs no new state. But it dates the raise too late, so older bookmarks would skip the new shards' entries, and it misses any count in between.

**Cost.** Each lane's state has a definition for each raised topic. After such an overrule, topics wait for every lane. Format 7 gains two fields and two changes.

**What it leaves.** An operator must still put back a lost topic that was never raised, with the count that it had.

**Test.** `an_overruled_epoch_lane_takes_back_its_raises_and_deletions`. Mutant 3783.
