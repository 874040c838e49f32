# A value is encoded at a version, and the cluster's version travels like a term

2027-01-01. Status: adopted. Code: `crates/wire/src/version.rs`, `crates/wire-derive`, `NodeContext::follow_version`, `Store::raise_version`.
Repeat with `cargo test -p sennit-cli --profile dev --test upgrade`.

## The problem

Up to 0.2, a handshake needed equal versions and a struct was its fields in order. So any new field meant stopping every node and client. We wanted upgrades that
roll, and that can be rolled back, at no cost to appends.

## The codec

These were compared on paper. Only the last was built.

| Option | Bytes today | The trouble |
|---|---|---|
| Tagged fields, as in Protocol Buffers | A tag for each field | An old node skips a field and then passes the state on without it, so new things still need a gate. What 0.2 stored has no tags. |
| A length before each extensible struct | One for each struct | The same. Someone must also guess which structs will grow. |
| Trailing fields, as `Trailing` and `Added` are | None | Only the outermost value can grow, and an old program refuses the extra bytes. |
| **Encode at a version, as Kafka does** | None | The writer must know the version. |

The writer does know it. A client's connection agrees on one. A node has the cluster's, and labels its messages, lanes' states and maps with it. Version 4 has no
label, so its bytes are as they were. Later ones take three bytes for each message between nodes, and none for each record or entry. Records have no label, so they
gain variants and never fields, which a test of the schema enforces.

## When the version rises

| Option | The trouble |
|---|---|
| By itself, once all nodes are new | The last restart would end the chance to roll back, just as the new program gets all of the load. |
| In each region's map | Records cross regions, so a region must not move alone. A message could also overtake the map that explains it. |
| **On an operator's command, and then in every message** | Adopted. A node that hears a higher version moves to it before it handles the message, as with a Raft term. |

That gives the invariants [V1 and V2](../docs/PROTOCOL.md#the-disk).

A folder starts at the oldest version that its program speaks. Otherwise a new program on an empty disk would take the cluster ahead.

## The test

A feature flag would leave test code all through the product, and a pretended version would run one program against itself. So the test patches a copy of the
tree and builds that. Its first run passed: 2 regions of 4 nodes went forward, back and forward, with 103,506 entries from old clients checked against the promises,
and 1,858 from a new one.

## Limits

- `admin finalize` checks that every node can follow, and the nodes trust it. `Order::Finalize` from the SDK checks nothing. A node that is left behind is shut out until it is upgraded.
- The simulator runs one program, so a mixed cluster is tested only on real processes, with stops, kills, a wipe and a crash of one region.
- A new cluster's folders start at the oldest version too. So `dev`, `admin found` and `restore` finalize a cluster that they make. `admin found` does so only if every node answers, and none has been founded.
