# BUG-3328: `client.id=_group.NAME` did nothing in Streams

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of connectors, a Streams program with that setting moved cleanly after one concurrent record. Its sum of 103 payments was 203.

**Cause.** Streams extends the id to `_group.NAME-StreamThread-1-consumer`, and the broker took all of that for the group's name.

**Fix.** The broker removes that suffix. The consumers that restore state name no group, since they need every record.

**Cost.** None.

**Test.** `of_the_consumers_of_streams_only_the_main_one_names_its_group`.
