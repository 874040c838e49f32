# BUG-5208: a per-key group reordered a key's transfers

2027-01-10. Severity: critical (an effect before its cause). Status: **fixed**.

**How it showed.** An independent test of the Go client appended a transfer from one account to another, and then the first account's closing. A `per-key` group with two members often handled the closing first.

**Cause.** An atomic entry counted on its lowest shard, whichever key had chosen that.

**Fix.** It counts on its own key's shard, as Kafka's primary copy does. That goes by the count that the entry's region had at its stamp, so it is the same in every region and after any raise.
An entry with no own key, or whose key chose none of the group's shards, still counts on the lowest.

**Stored groups.** Changing an entry's home would skip it if the group had passed it on its key's shard and not on the lowest, and repeat it in the opposite case.
So each row of progress keeps how far work from before format 9 has come on any shard, and entries up to there keep their old homes. Old plans and commits raise that mark as they are read, so it needs no step of upgrade.

**Rejected.** Members could wait for each other at every atomic entry, which would order its other keys too. That takes two commits across members for each such entry, and a member that does not commit would stop the rest.

| With | What happens |
|---|---|
| A raise | The home does not change. A member already looks its topics up before it gives entries that follow one. |
| A trim, an erasure or a start beyond the key's copy | The home is the lowest of the other shards, as before |
| A new region | It agrees, as far as it agrees on the counts. Those of a lax topic's oldest entries are in doubt, as for Kafka's primaries. |
| Growth, restores, overrules, quotas | No change. The mark is in the group's log, beside the places. |

**Cost.** One hash for each atomic entry and topic. A plan gains a trailing field, and a commit's header has a colon for its slash. The new rule begins beyond the furthest shard's place at the upgrade.

**What is left,** from reading. If a `per-key` group is forced from a region on 0.7.0 to an upgraded one, each has worked by another rule. An atomic entry that both had passed on only some shards may then be skipped. A plain move of a group with one home is safe. That of one in every region was not: see BUG-5840.

**Tests.** `an_atomic_entry_goes_to_the_member_that_has_its_own_key`, `an_atomic_entry_that_an_earlier_release_has_begun_to_pass_comes_once`, two planted bugs, and `thin_clients/a_per_key_group_reorders_a_keys_transfers.py`.
