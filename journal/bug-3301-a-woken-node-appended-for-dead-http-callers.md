# BUG-3301: a woken node appended for HTTP callers that had gone

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of appends paused a node for 17 s. It then appended a value whose caller had hung up, after a later one.

**Cause.** As BUG-3053. The handler submitted in the poll that read the body, before the connection saw the hang-up behind it.

**Fix.** HTTP shares Kafka's watch for stalls, and answers 503 to any request but a read that may have waited through one. After a body, the connection looks for a hang-up before the handler goes on, and the handler looks for a stall again. An append that was submitted before the fault is what remains of BUG-3053.

**Cost.** After a stall of 3 s, such requests get 503 for a second. Each append yields once more.

**Test.** Its script in `testing/reproductions`.
