# Clients find moved nodes, and name a lasting rejection

| | |
|---|---|
| Date | 2027-01-08 |
| Status | In use |
| Code | `crates/client/src/connection.rs`, `crates/client/src/rediscovery.rs` |
| Repeat | `cargo test --workspace --test node -- moved_nodes rejections` |

## The problem

A client kept each node's first address for good (BUG-1614), and took every rejection but a token's for a node that was down (BUG-1615).
The two pull against each other: "that address belongs to another node" is either a move or a mistake.

## Addresses

Always taking the routes' address would break a client whose file knows a better way, such as through NAT. So it tries the address that last worked, and then the routes'.
It reports a node lost only after both, or `status` with an old file would call a moved node down.

When all nodes move at once there are no routes. Having each connection try every address would slow each ordinary reconnection by the number of nodes.
So one task asks all addresses for the cluster file, and only while no node is connected. Under TLS the caller must name whom it expects. It tries the other nodes' names
only where a certificate was good but for its name. That avoids a verifier of our own that ignores names.

## Rejections

| Rule | Against it |
|---|---|
| Fail when all nodes are lost and one rejects, as for tokens | A stranger at one old address would turn a short outage into the end of every follower. |
| Fail when all nodes reject | One dead machine keeps the client silent for ever. |
| **All are lost, and half have rejected for 4 s** | It takes 4 s, which gives rediscovery two tries. |

With fewer, a call gives the reason at its timeout, in place of "try again". So does a follower, once one of its reads has had no other node to go to for that long.
That also ends the silence of one whose token was revoked on all nodes but one. An append to a region that was founded anew was called retryable too, and no longer is.

## A wrong guess

I first looked for TLS's alert in the connection's read buffer. It never arrived: the striped stream holds back anything shorter than a frame's prefix, and an alert is one byte shorter.
The greeting is now read from the bare socket, by the same function as for a URL.
