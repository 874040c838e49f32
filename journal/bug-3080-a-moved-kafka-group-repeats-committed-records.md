# BUG-3080: a moved Kafka group repeats committed records

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** If two regions write a partition concurrently, a Kafka group that moves can get committed records again, even without force.

**How to avoid it.** Set `client.id=_group.NAME` in its consumers.

**How it showed.** In an independent test of regions, one concurrent remote record made a group repeat 100 of 100.

**Cause, from reading.** The regions order the partition differently, so a commit becomes the offset of its first missing record. A fetch names no group, so the broker cannot leave the later ones out.

**Remedy.** None has been tried. A wrong guess of a fetch's group would skip records, which is worse.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
