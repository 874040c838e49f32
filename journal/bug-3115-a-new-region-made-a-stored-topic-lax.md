# BUG-3115: a new region made a stored topic lax

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of the operator's recipes, a service created its topic as it started in a new region. Release 0.4.0 had made that topic. A key then had two shards, and guards by key failed in every region.

**Cause.** The region had yet to read of the topic, and so created a rival with today's hash of keys. Rivals that hash differently merge into a lax topic.

**Fix, cost and test.** Those of [BUG-3112](bug-3112-a-new-region-served-a-deleted-topic.md). The creation now waits, and finds the topic. One that is already lax stays so.
