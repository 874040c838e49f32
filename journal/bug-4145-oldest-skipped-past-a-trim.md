# BUG-4145: a read from `oldest` skipped entries beyond a trim that came from another region

2027-01-10. Severity: high. Status: fixed.

**How it showed.** Seed 1617 failed at 037841dc: a reader from `oldest` lacked an entry that retention had to keep, and got no error. The entry was still stored. The code is as old as 0.6.0, and the seed only had a new schedule.

**The cause.** A trim says how new each shard's dropped entries may be, and such a reader begins after that.

1. A node whose own copy of a local stream ended at record 128 was told of a trim through 145. It cut that short at its tip, but kept each shard's stamps.
2. Another region's bucket had lost records of that stream. That region asked this node for them, was told of its trim, and took it over.
3. So that region's trim ended at record 137, and claimed to have dropped an entry of record 142.

**The wrong guesses.** We first blamed the fix of BUG-3155, which had changed how such a reader finds its start. Then we took the stamp in the node's answer for the last record's clock, and bounded the stamps where a scan finds them.
The seed still failed, and that change was taken out.

**The fix.** `Trim::newest_dropped` never answers more than its last record's clock, as a scan never does. That also covers trims that are already stored.
The first bound was that record's `entry_ceiling`. A review showed that a restore which accepts a loss can leave that too low, so the bound could have hidden a trim from a reader.

**The tests.** `a_trim_that_is_cut_short_claims_no_entry_beyond_its_last_record`. Seed 1617 passed at 037841dc with only the first bound, which equals the clock there.
