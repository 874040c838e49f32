# BUG-5002: a region is retired with the only copy

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** Independent tests of backups and of growth retired a region without `--accept-loss`, were told that the others had everything, and lost entries. A survivor's bucket had been emptied, or it was still repairing from the leaving region, or only that region had kept the entries.

**Cause.** `retire` compared only admitted epochs, which say what a region once had. And a new region took a living origin's trim as final, though a third region kept more.

**Fix.**

- One check says whether a region has all that it keeps (`client/src/status/copies.rs`): every lane serves, the bucket has just been checked and lacks nothing, and a node with a complete and confirmed range map finds every range on a running node. `retire` asks it of every survivor, before it stops appends and again before it retires. `drain` and `forget` use it too (BUG-5003).
- For each stream, some survivor must have dropped no more than the leaving region (`retirement/kept.rs`). Equal retentions never drop at the same moment, so a survivor is excused if its present retention has passed those entries, and is no shorter. Comparing the settings alone would pass an operator who lengthens the survivor's retention after the refusal.
- An independent test of that found a topic whose longer retention had reached one region late. So for each topic whose retention has ever changed, `retire` reads the regions' oldest entries (`retirement/topics.rs`, and BUG-6201). Comparing cutoffs would refuse needlessly, since each region's differ where no entry lies between them.
- A new region takes over the trim of whichever living region has dropped least, as it did for a retired origin. That deletes the special case for living origins, and its timer.

BUG-6204 added explicit trims. An object that a survivor's bucket has lost unnoticed is not seen until its scrub.

| With | It does this |
|---|---|
| A region down | `retire` refuses as before. A new region's copy of a trimmed stream waits for it, or for its retirement. |
| A full disk | No change: both wait for the copy, as before |
| Growth | Each lane is compared, but for those with no entries. |
| Restores | The regions begin with the same trims. |
| Raises, erasures, overrules, quotas | No change |

**Cost.** `retire` waits out its timeout before it refuses, and refuses while a survivor's bucket is down. Reports have three more fields.

**Tests.** The four scripts of BUG-5002 in `retirement.rs`, `a_new_region_gets_from_a_third_what_the_origins_retention_has_dropped`, and the mutants 5002.
The last replaces a script of BUG-3155 whose hole no longer arises. Its sibling, with trims of shards, still shows that `oldest` fails at a hole.
