# BUG-622: A restore gave tagged entries a second shard

Date: 2027-01-02. Severity: low. Status: fixed.

**How it showed.** After a restore of a topic with rival counts, a tagged entry went to its key's shard and to one more. Readers of single shards would both have had it.

**The cause.** Every region was restored with the first count of the one whose bucket was read, and so took its own keys to have moved.

**The fix.** Each region is restored with its own count as its first.

**The test.** `after_a_restore_a_tagged_entry_goes_only_to_its_keys_shard`, and mutant 822.

**The cost.** None.

**Review.** An independent review only read the fix, and found nothing.
