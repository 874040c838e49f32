# BUG-3042: a request with a context did not wait for its topic

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** A read that takes only a bookmark to a region that has yet to hear of its topic is told that there is no such topic. It has no test.

**How to avoid it.** Send the context too.

**How it showed.** An independent test of HTTP took a context to another region at once, and got a final 404.

**Cause.** Names were looked up before the context was followed.

**Fix.** Appends, batches, reads, followers, commits and trims now follow the context first, as does `sennit append`. A request that brings only a bookmark does not wait yet.

**Test.** Its script in `testing/reproductions`.
