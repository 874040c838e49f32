# BUG-3112: a new region took appends for a topic that was deleted long ago

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of the operator's recipes deleted a topic, created it again, and later added a region. While that was copying, it acknowledged appends to the first topic of the name. It then read of the deletion, and deleted them.

**Cause.** A new region builds its catalogue from the older regions' logs, oldest first, and answered from it all along.

**Fix.** K5, in `region/epoch/joining.rs`. `admin found` names the regions that were founded earlier, and the map keeps them. The epoch lane answers nothing about topics or names, and tells its lanes of no live topic,
until it has read each of those regions' logs up to an admission of its own first epoch. It then commits that it has joined, so no later split stops it. `status` reports the wait.

| Not chosen | Why |
|---|---|
| Every region waits for the others at its founding | A cluster's first region could not be used until the last was built. |
| Wait for one older region | It may not have heard of a deletion that another has acknowledged. |
| Wait until the topics have been logged again | That happens at the first restart of a roll, and a topic can be deleted between then and the founding. |

**Cost.** A new region has no topics, groups or named writers until it has copied its backlog, or while an older region is out of reach and not retired. Format 7 gains `elders` in the map, and `has_joined` in the catalogue.
With `found --yes`, a silent region that is listed earlier counts as older, even if it was never built. The command says so.
A region that 0.5.0 founded is taken to have joined, so let it catch up before an upgrade.

**Test.** `joining::a_new_region_serves_no_topic_until_it_knows_what_the_old_one_knew`, and mutant 3112.
