# BUG-3002: `was_committed` affirmed lost appends after a raise

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDK pipelined 200 payments to two keys each, while their lane was down, and then 6,000 atomic appends elsewhere. After a raise, the manual's restart loop lost 4 payments.

**Cause.** A lane forgets old atomic numbers, and keeps a mark below which all atomic appends are committed. Keys that share a shard are batched, so the mark passed over them. Under the new count they looked atomic.

**Fix.** The mark now waits for every append to several keys or shards. Lanes store such a mark apart from those of 0.5, which vouch only for appends that are atomic under every count. A deleted topic of the same name may have had any count.

**Other ways.** Trusting the mark only where every placement is atomic needs no new format. But after a raise from 2 to 4 shards, half of a writer's old transfers would be undecided for good, which stops its restart loop.

**Cost.** Format 7 has a row for each named writer that makes many atomic appends, and a small change for each 512 of them. For an old number under a mark of 0.5, such keys give `Forgotten` unless the writer [had passed it after the raise](bug-3621-an-upgrade-stopped-a-writers-restart-loop.md).

**Test.** `a_lost_append_to_two_keys_is_not_called_committed_after_a_raise`. `old_appends_to_keys_that_once_shared_a_shard_are_known_to_be_committed` guards against the other way.
