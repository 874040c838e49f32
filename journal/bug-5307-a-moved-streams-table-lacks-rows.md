# BUG-5307: a moved Streams table lacks rows

2027-01-10. Severity: critical. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** A Streams program with `client.id=_group.NAME`, which loads a table from its own topic, stays in `REBALANCING` after a move that would repeat records of that topic. Only its log and the node's say that it is refused.

**How to avoid it.** Run `sennit group move NAME --kafka --force` in the new region, or do not set `topology.optimization`.

**How it showed.** An independent test of Kafka's groups moved a Streams program that had `client.id=_group.NAME`, and a table whose own topic is its changelog. After `--force` the table lacked rows. Without it the program hung.

**Cause.** Streams loads such a table only as far as the group's commit, and expects the rest from its main consumer, whose fetches left out what the group had had. It asks for that commit through its admin client, which drops a partition that has an error.

**Fix, in part.** Once the group accepts repeats, by its mark or by `--force`, Streams' fetches leave nothing out, so the table is whole.
To load the table past the commit was not chosen: the main consumer would then replay older rows over newer ones, and aggregates of the table would subtract the wrong old values.

**Why the wait is open.** Refusing the admin client's whole request was tried, and Streams retries that in silence too. Only its main consumer fails on an error, and nothing in that one's requests shows a table. To refuse it always would take exact moves from every Streams program.

**Cost.** A Streams program with that `client.id` now processes repeats after a forced move, or if it is marked to accept them, even if it has no such table. A fetch does not show which it is. Nothing is stored.

**Tests.** `test_streams_gets_every_record_once_its_group_accepts_repeats`, and `kafka_groups/a_moved_streams_table_lacks_filtered_records.py`, which is listed as `open` with `unforced`.
