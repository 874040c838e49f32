# BUG-2651: a new region took over a third region's trim

2027-01-08. Severity: medium. Status: open.

**Kind.** Lost data and wrong answers.

**What happens.** A new region can lack old entries that a third region has trimmed, though their origin still has them. Its reads from the beginning fail with "trimmed".

**How to avoid it.** Read those entries in their origin. When you add a region, restart first the region that keeps the most.

**How it showed.** On a starved machine, the test of the operator's recipes found east's oldest entries trimmed in a new region. Only central had trimmed them. Readers got an error, and east still had them.

**Cause.** A gateway turns to a third region when the origin is slow to answer. If that region had trimmed the records, the gateway's lane took the trim for its own, for good.
We inferred this from the code, since the test's logs do not show every change of source.

**A partial fix.** A third region's trim counts only if the origin is retired, out of reach, on a slow path, or has no replica that offers those records. A region that joins while cut off from an origin can therefore still lack entries that the origin has.
The first fix also waited for an origin that had trimmed them, which is never chosen as the source. Seed 85047318 then stalled for good.

**Test.** `a_new_region_gets_from_the_origin_what_a_third_has_trimmed`.

**What is left.** `every_recipe_works_as_it_is_written` still fails if the recipe founds the new region last. Probably east's oldest records are then on former members, so the gateway prefers central.
Try waiting for any reachable origin, and passing over a third region for several seconds once it has answered "trimmed".
