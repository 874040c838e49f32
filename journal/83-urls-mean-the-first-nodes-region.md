# A URL means its first node's region, and never holds a token

2027-01-01. Status: adopted. Code: `crates/client/src/discovery.rs`, `crates/node/src/net/acceptor.rs`.
Repeat with `cargo test --workspace -- url discovery`.

## The problem

Every client needed a copy of `cluster.toml`, and found it only from the folder in which `dev` ran. `dev` also drew its
ports at random, so no page could show an address that would work.

## Decisions

These were settled by argument. There was nothing to measure.

**Which region a URL means.** Kafka's clients take the first broker that answers, and that was the first idea here. It is
wrong for Sennit: with `sennit://far-1,east-1`, a client that restarts while `far-1` is down would retry in east, and
append its entry a second time. Asking the nodes in order has the same flaw. Refusing URLs that span regions cannot be
enforced while one node is down. So the first node decides. If it is down, its address is looked up in another node's
answer, and if it is not there the client asks for a region and does not guess.

**Where the secrets go.** The authority's path is a parameter, as `sslrootcert` is for PostgreSQL, so one string
configures every SDK. The token stays outside. A cluster file says whether the cluster has TLS, but a URL can forget to, and
the token would then cross the network in the clear. Trying TLS first, or asking the node whether it wants a token, would
let whoever is on the path choose. So a URL with no authority never sends the token. A cluster with tokens and no TLS needs
its file.

**Which name the certificate must have.** The client does not know the node's name yet. Accepting any certificate of the
authority needs a custom verifier, and gives the token away if the authority is shared with other services. Certificates
already name their hosts for curl, so the URL's host is checked, as HTTPS does.

**Which port answers.** HTTP is optional on a node and would put an HTTP client in the SDK. The question is one more
kind of greeting on the node's own port. It passes the same token check, and a caller who fails it learns only the protocol's version.

**The ports of `dev`.** 7400 is production's port, and each region starts ten higher. Giving a resumed cluster new ports when
its own are taken would be friendlier, but the controller's stored map holds addresses, and a node at another address is
another node. So tests, which stop and resume clusters side by side, ask for any free ports with `SENNIT_DEV_PORT=0`.
