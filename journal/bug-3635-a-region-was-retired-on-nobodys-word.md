# BUG-3635: `retire --accept-loss` skipped the drain if no node had answered

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of BUG-3601's first fix had a running region retired, undrained, by a command that had got no report.

**Cause.** A silent region counted as stopped unless some survivor said that it reached it. No survivor had said anything.

**Fix.** It waits for a report from the region or from a survivor, and fails without one. A region that a survivor hears from through another counts as running too, which an independent test of this fix showed to be needed.

**Tests.** `no_region_is_retired_on_nobodys_word`, with mutant 3635, and `nor_is_one_that_a_survivor_still_hears_from_through_another`.
