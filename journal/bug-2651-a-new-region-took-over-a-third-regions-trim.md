# BUG-2651: a new region took over a third region's trim

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** On a starved machine, the test of the operator's recipes found east's oldest entries trimmed in a new region. Only central had trimmed them. Readers got an error, and east still had them.

**Cause.** A gateway turns to a third region when the origin is slow to answer. If that region had trimmed the records, the gateway's lane took the trim for its own, for good.
We inferred this from the code, since the test's logs do not show every change of source.

Trims of single shards were taken over in the same way, from the tombstones in a third region's records.

**Fix.** Only the origin's word counts (`repair/missed_trims.rs`), unless the trim drops no entry. A third region that has trimmed the next record is passed over for 10 s, so that the origin or its former members are asked.
Once the origin is retired, every survivor is asked, and the one that has trimmed least counts. Single shards are now put together from every region's copy (BUG-3620).

A region that joins while cut off from an origin now waits for it, and so do the entries that follow the origin's. That is an ordinary split, which `status` shows and a heal or a retirement ends. Nothing would end the loss.

| Earlier rule: a third region's trim does not count | What went wrong |
|---|---|
| While the origin is reachable | Seed 85047318 stalled for good. An origin whose members have a gap ranks behind a third region, so it was never asked. |
| While one of the origin's members offers the record | The loss came back if the records were on former members, or the origin was cut off. |

**Review.** A reading found two holes for a retired origin, both mended. Survivors were compared by one stamp each, and not shard by shard. And one empty replica could speak for a whole survivor.

**Tests.** `a_new_region_gets_from_the_origin_what_a_third_has_trimmed`, the six scripts in `new_regions.rs`, and mutants 2651, 2700 and 2701.
