# BUG-1614: a running client never learned a node's new address

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** After two nodes swapped addresses, a running client, and HTTP on the third node, reached 6 of 16 shards.

**The cause.** The first address that a client had for a node stood for good, and its URL was used only once.

**The fix.** It also tries the address in the routes. With no connection at all, it asks for the cluster file again. See [242](242-clients-find-moved-nodes-and-name-rejections.md).

**The tests.** `crates/node/tests/node/moved_nodes.rs`.
