# BUG-4762: a failed lookup left a commit of 0 below the oldest offset

2027-01-10. Severity: high. Status: **fixed**. No release had it.

**How it showed.** From reading the fix of [BUG-4181](bug-4181-a-commit-of-0-was-below-the-oldest-offset.md), and then on real processes. With the epoch lane down, a broker that had yet to look a topic up gave a commit as 0, with no error, where the oldest offset was 2^39. sarama then skips to the end.

**Cause.** `OffsetFetch` looks the topic up to learn where its offsets begin, and took any failure of that for 0.

**Fix.** A failure that can pass gives `COORDINATOR_LOAD_IN_PROGRESS`, as it does for other commits that need a lookup.

**Test.** Its script in [testing/reproductions](../testing/reproductions/list.txt).
