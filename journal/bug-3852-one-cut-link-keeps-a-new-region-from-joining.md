# BUG-3852: after a trim, one cut link keeps a new region from joining

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After any trim, a new region serves no topic, group or named writer while its link to an older region is cut, though a third relays. It joins once the link heals.

**How to avoid it.** Give a new region a direct link to every older one until it has joined.

**How it showed.** In an independent test of BUG-3701's fix, the new region stopped at 266 of 1,800 entries, in four runs of four. `status` did not say what it awaited.

**Cause.** From reading: at a trimmed entry, `ship/patchwork.rs` asks every older region directly (BUG-3620). Since BUG-3701's fix, joining waits for that copy. Before, the region joined at once, without its entries.

**What is left.** No fix has been tried. Those requests need a detour.

**Test.** `upgrades/a_new_region_joins_only_with_the_entries.py trim split` is expected to fail.
