# BUG-4680: idle clients kept the files that a new token needed

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** `tokens_that_outnumber_the_nodes_files_are_all_served_in_turn` failed in CI, and then in six runs of six beside it. It had passed an hour before.

**Cause.** A gateway closes its idle clients if files are short when it looks, twice a second. Here a few were free at rest, but too few for one more client to connect. Each attempt was turned away and gave its files back, so the gateway never saw a shortage.
Whether a node ends in that state depends on how many files it has open for other things.

**Fix.** The gateway also closes them if anyone has been turned away for want of files since it last looked.

**Test.** The same one, unchanged.
