# BUG-5307: a moved Streams table lacks rows

2027-01-10. Severity: critical. Status: fixed.

**How it showed.** An independent test of Kafka's groups moved a Streams program that had `client.id=_group.NAME`, and a table whose own topic is its changelog. After `--force` the table lacked rows. Without it the program hung.

**Cause.** Streams loads such a table only as far as the group's commit, and expects the rest from its main consumer, whose fetches left out what the group had had. It asks for that commit through its admin client, which drops a partition that has an error.

**Fix.** Once the group accepts repeats, by its mark or by `--force`, Streams' fetches leave nothing out, so the table is whole.
To load the table past the commit was not chosen: the main consumer would then replay older rows over newer ones, and aggregates of the table would subtract the wrong old values.

**The wait.** Refusing the admin client's whole request was tried, and Streams retries that in silence too. Only its main consumer fails on an error, and nothing in that one's requests shows a table. But the admin client's request does, and goes to the same coordinator.
So when that is refused, the coordinator begins a rebalance, and refuses the joins of Streams' consumers with `POLICY_VIOLATION`. The program goes to `ERROR`, as one without that `client.id` does.

**Cost.** A Streams program with that `client.id` now processes repeats after a forced move, or if it is marked to accept them, even if it has no such table. A fetch does not show which it is.
One that used to wait for `--force` now needs a restart after it. Nothing is stored, since the admin client asks the next coordinator again.

**Tests.** `test_streams_gets_every_record_once_its_group_accepts_repeats`, `test_streams_is_stopped_when_its_admin_client_is_refused_a_commit`, mutant 5307, and `kafka_groups/a_moved_streams_table_lacks_filtered_records.py`.
