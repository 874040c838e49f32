# BUG-2320: retention left an idle stream's last entries in the bucket

2027-01-08. Severity: low (late). Status: fixed.

**How it showed.** In the simulator, with an age of 1 s, a stream's last records were still untrimmed after 20 s.

**Cause.** A trim may not pass the record that closes its epoch, since another region may lack the next. In an object, that record shares a bundle with the entries before it and the records after. An idle region's horizon never moves past the bundle.

**Fix.** The scan is also told which epoch every region has admitted. It takes a bundle that ends before that, if all of the object's entries are due.

**Test.** `retention_by_age_takes_an_idle_streams_last_entries_from_the_bucket`. Mutant 2320.
