# BUG-2506: a range that grew in its merge stopped its stream's merges

2027-01-08. Severity: low. Status: fixed.

**How it showed.** On 77f2657b, seed 290 ended with "ranges are not merged". Every record had its copies.

**Cause.** A node began to give up a range that ended at record 183, which was admitted. The range then grew to 186, in an epoch with no entries, which an idle region never admits.
So its end could not be released (H3). A stream has one merge at a time, and no other began. The origin's next entry would have ended that.

**Fix.** A node gives up the merge of a range whose end is not admitted.

**Test.** Only that seed, which is one of CI's. There is no script.
