# BUG-308: the documents of 0.3.0 made untrue statements

2027-01-02. Severity: medium (misleads). Status: corrected, but for one promise.

**How it showed.** A review compared the changelog, the README and the promises with the list of open bugs.

**Cause.** The changelog called five bugs fixed that were only made rarer, and advised on an upgrade from 0.2 that does not exist. The README said that Sennit "aims" at a catch-up within 5 s, and blamed heavy load for a miss
that also happens at a light one. Promise 9's limits cited a heal of 2.2 s, though slower ones were on record.

**Fix.** Each now says what is so, and names its bug. No test can show this.

**What is left.** PROMISES.md says that Sennit mixes two histories nowhere without saying so. That stays a promise, and [BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md) breaks it.
