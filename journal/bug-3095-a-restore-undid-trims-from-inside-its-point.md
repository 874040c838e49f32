# BUG-3095: a restore undid trims from inside its point

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** In an independent test of restores, a worker trimmed each job and then appended its result. After a restore, finished jobs were back beside their results.

**The cause.** A lane wrote its cutoffs only with each manifest. If the newest trim in a file lay beyond the cut, a restore fell back on the file before, and so lost up to 9 s of trims.

**The fix.** Each trim leaves a dated step in the lane's undo log (BUG-3091), and a restore takes back exactly those from beyond its cut.
The answer to a trim also has its lane's clock, so that the client's next append is in no earlier epoch, even on a lane that lags.

**The cost.** A file of cutoffs has a stamp more for each shard of each trim since the last.

**The test.** `a_restore_keeps_every_trim_from_inside_its_point`. Mutant 3095.
