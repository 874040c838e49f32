# BUG-4181: a commit of 0 was below the oldest offset

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** From reading. A tool that rewinds a group commits 0, which stands for the beginning in every numbering. In a second region, or after an overrule or a restore, `OffsetFetch` gave that 0 back, though the oldest offset was 2^39 or more. No release had this.

Most clients fetch from it, and get the beginning. sarama first holds it against the oldest offset, and follows `Offsets.Initial`, which by default skips to the end. Lag tools showed 2^39.

**Fix.** `OffsetFetch` gives the numbering's first offset for a commit of 0. It is done there, and not at the commit, since a new numbering can begin in between.

**Test.** `test_a_commit_of_offset_0_is_the_beginning_in_every_region`.
