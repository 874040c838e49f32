# BUG-3852: after a trim, one cut link kept a new region from joining

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of BUG-3701's fix cut a new region from one of two older ones, which had both trimmed a topic. It stopped at 266 of 1,800 entries, in four runs of four, and served no topic until the link healed.

**Cause.** A new region gives up a trimmed entry only on each older region's own word (BUG-3620), and a record that retention dropped only on its origin's (BUG-2651). A third region serves its own copy, but relayed no pull.
Since BUG-3701's fix, joining waits for that copy.

**Fix.** A ping names the older regions that its sender cannot reach. A third region's node answers with their routes, and with those of their nodes that it reaches. It is then the last resort in the table of paths, and a third region's own copy still ranks above it.

| Not chosen | Why |
|---|---|
| A relay for `repair/patchwork.rs` alone | Retention's trims need one too, as does the comparison of histories if the link was never up. |
| Let a third region relay for every region | It would change every partial split, and only a region that was added needs it here. |

**Cost.** Pings and their answers each gain a list, which is empty unless an added region is cut from an older one. The relay must be in direct reach of both, so a new region still waits for one that only a chain of two other regions reaches.

**Tests.** `new_regions::a_new_region_gets_through_a_third_the_shards_that_only_an_unreachable_one_has` and `a_new_region_hears_through_a_third_what_an_unreachable_origin_retains`, which both failed before the fix, and mutant 3852.
The independent test's script is `upgrades/a_new_region_joins_only_with_the_entries.py trim split`.

That script allowed 22 s in all, and still failed with the fix. Its links share 2.5 MB/s, and a relayed record crosses two of them, so the join took 22 to 30 s, against 18 s with no cut.
It now allows 22 s without progress, and the code without the fix still fails it. With `retention split` the join took 28 to 41 s, and why that is slower was not traced.
