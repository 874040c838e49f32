# BUG-3111: a region that replaced another denied a writer's committed numbers

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of the operator's recipes added south, retired east, and moved a named writer. `was_committed` denied 20 of 20 committed numbers, so each was appended twice.

**Cause.** East's retention had trimmed the claim to the name, and only topics were logged again for a new region. South claimed the name, and a retired region counts as having agreed. A takeover there could likewise rank below an earlier one.

**Fix.**

- A region logs every claim again for a new region, and in the gap records of an accepted loss. It also does so once after this upgrade, which mends regions that were added earlier, if one that knows the name is still there.
- A new region opens no name until it has read those ([BUG-3112](bug-3112-a-new-region-served-a-deleted-topic.md)).
- If it has missed a trim and every older region is retired before that, it calls no name unused. It passes that doubt on to later regions, as an overruled region now does.

**Cost.** About 40 bytes of log for each name and region. Format 7 gains `logged_for` among the names' owners, two changes, and an entry of the catalogue for the doubt.

**Tests.** The last two scripts in `joining.rs`, and mutant 3111.
