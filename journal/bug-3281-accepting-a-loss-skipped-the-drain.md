# BUG-3281: `retire --accept-loss` skipped the drain if a survivor was silent

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** A review found it by reading. While a third region was down, a running region was retired as soon as its appends had stopped, though a survivor was still copying its entries.

**Cause.** Any obstacle to a drain to every survivor counted as an obstacle to all draining.

**Fix.** The command first drains the region to each survivor that answers and can reach it. It still reports a possible loss, since the others depend on those. It may now wait for as long as that drain makes progress.

**Test.** `accepting_a_loss_still_drains_a_region_to_the_survivors_that_answer`, and mutant 3281.
