# BUG-4660: a count left out a lane that its client heard of late

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** Seed 1486: "N1: a count is wrong: shard 4 of origin 0 has 1 before 20.12835.4.0, not 0". No release had it.

**Cause.** `CountEntries` chose its streams once, at its first poll. The seed's client was new and had no routes, so it asked only the founding lanes.
The routes came before the answers, as X4 has it, but the count did not notice that the layout had changed. The shard's one entry was on an added lane.

The SDK's own calls first take their place from a read or a receipt, which follows the splits on its connection. So we know of no way for them to have met this.

**Fix.** Whenever the splits change, a count adds a question for each new stream that has begun by its place. Answers are summed, so those under way stand.

**Limit.** Unlike a page, a count's answer and a run's offset name no fence. For those, X4 still rests on the order of one connection's messages ([680](680-the-handover.md#readers)).

The test is `handover::a_count_includes_a_lane_that_its_client_hears_of_meanwhile`, with mutant 4660.
