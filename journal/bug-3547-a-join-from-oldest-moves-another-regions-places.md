# BUG-3547: a join from `oldest` moves another region's places

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If a group's places have expired in one region and not in another, joining it from `oldest` in the first replaces them in both. The group then skips the backlog that the other region still has.

**How to avoid it.** After `Expired`, join first in the region with the longest retention.

**How it showed.** It was suspected from reading. On real processes, east kept entries for 12 s and far for ever. After a join in east, no member got far's 20 orders.

**Cause, from reading.** The new plan claims to stand for the whole log, expired records included. Far loads from that plan, and so never reads its own older one.

**Remedy.** Not tried: such a plan should claim only what its author read, or be marked so that a region which has more loads from further back.

**Test.** Its script in [testing/reproductions](../testing/reproductions/list.txt), which is expected to fail.
