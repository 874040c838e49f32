# BUG-4180: kafkajs could not leave an offset that was out of range

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** From reading, and then with kafkajs. It answers "out of range" by committing -1 or -2, which stand for the end and the beginning, and its `resetOffsets` does the same. The commit got `POLICY_VIOLATION`, so a group that retention had overtaken never went on. No release had this.

**Cause.** The fix of BUG-4000 refuses an offset that is far beyond the end, and a negative one is stored as a huge number.

**Fix.** A negative commit is stored with no bookmark, and is given back as it is in every region and numbering.

**Test.** `test_kafkajs_goes_on_from_a_commit_that_is_out_of_range`.
