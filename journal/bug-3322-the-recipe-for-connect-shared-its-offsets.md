# BUG-3322: the recipe for Connect in each region lost source records

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of connectors gave each region's workers their own group id, as the manual said. Far's source began at east's position in its file, and never stored 100 of 150 lines.

**Cause.** All regions share their topics, so the two clusters of workers shared their configs, offsets and statuses.

**Fix.** The recipe gives each region its own three storage topics, and its own names for sinks.

**Cost.** None.

**Test.** None of the project's own, since only the page changed. The tester's control follows the new recipe, and loses nothing.
