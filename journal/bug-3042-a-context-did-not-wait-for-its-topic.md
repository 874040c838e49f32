# BUG-3042: a request with a context did not wait for its topic

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of HTTP took a context to another region at once, and got a final 404.

**Cause.** Names were looked up before the context was followed.

**Fix.** Appends, batches, reads, followers, commits and trims now follow the context first, as does `sennit append`.
If a read or a trim brings a bookmark and a name is unknown, it waits for the bookmark's topics and shards, and looks again. The bookmark's context would not do, since it is empty until its reader has had an entry.

**Cost.** None for a name that is known.

**Test.** `a_bookmark_gets_no_final_answer_before_its_topic_has_come`, and the scripts in `testing/reproductions`.
