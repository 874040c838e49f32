# BUG-1595: a region admitted nothing more after losses were accepted

2027-01-03. Severity: medium (outage). Status: **open**. It was found by the last checks of 0.4.0, and no fix has been tried.

**How it showed.** In seed 75007291, three regions evicted everything at once, and their buckets lost objects. An operator accepted the losses. Central, a region of one node, then copied the other regions' new records,
but ten minutes later it had admitted none of them. `status` was not healthy, and said that central lacked those entries.

**The likely cause,** from the trace and from reading. To admit far's epochs, the epoch lane's head reads far's admissions, and begins at the record before them. That record was in an accepted loss of the epoch lane's stream.
`RemoteAdmissions::take` ignores every answer but a page, so it asks again for ever. East's entries depended on far's, and waited too.

**The test.** `open_bug_a_region_goes_on_admitting_after_any_accepted_losses`, which runs that seed.

**What is left.** All of it. A fix may pass over the loss only if every lost admission is of an epoch that is admitted already. Otherwise an effect could be admitted before its cause.
