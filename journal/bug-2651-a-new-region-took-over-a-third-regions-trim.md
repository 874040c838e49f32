# BUG-2651: a new region took over a third region's trim

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** On a starved machine, the test of the operator's recipes found east's oldest entries trimmed in a new region. Only central had trimmed them. Readers got an error, and east still had them.

**Cause.** A gateway turns to a third region when the origin is slow to answer. If that region had trimmed the records, the gateway's lane took the trim for its own, for good.
We inferred this from the code, since the test's logs do not show every change of source.

**Fix.** A third region's trim counts only if the origin is retired, out of reach, on a slow path, or has no replica that offers those records. A region that joins while cut off from an origin can therefore still lack entries that the origin has.
The first fix also waited for an origin that had trimmed them, which is never chosen as the source. Seed 85047318 then stalled for good.

**Test.** `a_new_region_gets_from_the_origin_what_a_third_has_trimmed`.
