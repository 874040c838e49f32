# BUG-3306: a stopped lane blocks other lanes' readers

2027-01-09. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If all of a lane's replicas stop during an atomic or keyed append that it coordinates, that append's other shards cannot be read until it returns. The error blames the wrong lane.

**How to avoid it.** Look at `held_shards` in `sennit status --json`, and bring the stopped lane back.

**How it showed.** An independent test of keys killed one lane's three nodes, of seven.

**Cause, from reading.** Only the coordinator can end a reservation, and a reader cannot tell a held end from a silent lane.

**Remedy.** The message can be mended. The blocking is two-phase commit's own, and may have no fix.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
