# BUG-1615: a client that the cluster would never accept waited in silence, or was told to retry

2027-01-08. Severity: medium (outage). Status: **fixed**.

**How it showed.** When another cluster took the nodes' addresses, followers waited for ever and appends failed as retryable. A cluster file that lacked its
`authority` gave "it closed the connection; is the cluster running?".

**The cause.** Only a refused token reached the client's core. Every other rejection counted as a node that was down.

**The fix.** Calls fail with `Outage::Rejected` or `Outage::Tls`, which give the reason. HTTP no longer calls an outage retryable. See [242](242-clients-find-moved-nodes-and-name-rejections.md).

**The tests.** `crates/node/tests/node/rejections.rs`.
