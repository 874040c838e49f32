# A snapshot's topic is marked in its id, and a retention has a version vector

2027-01-02. Status: adopted. Code: `crates/wire/src/topic.rs`, `crates/node/src/security/authorization.rs`, `crates/http/src/caller.rs`.
Repeat with `cargo test -p sennit-node --test node -- security fairness` and `cargo test -p sennit-sim --test trims`.

[Entry 183](183-whoever-chooses-a-deletion-needs-the-grant.md) left two ways to lose entries.

## A forged snapshot

Whoever writes a snapshot chooses how far the next trim goes. But a node sees only a topic's hash in an append, and so let `--append all` write one.

| Option | Its cost |
|---|---|
| Look the name up | Only the epoch lane has the catalogue. |
| Sign each snapshot | Applications would need keys, and a forged chunk would still damage a real snapshot. |
| **One bit of the id marks a topic of snapshots** | Names collide twice as often: one chance in 45 million among 10,000. |

The first version parsed every batch of a token with `--append all`, which nodes had not needed to do. That took 5.5 ns for each entry of a numbered shard, and 9.7 ns for one of a topic.
So a snapshot's entry must now be the first of its batch, as a full chunk already was. The node checks that one, and the head, which parses them all anyway, refuses any later one.

A token that may trim `_snapshot.NAME` is trusted with how far a trim behind it goes. The caller of that trim still chooses the shards.

## Concurrent retentions

A counter cannot tell a later change from a concurrent one, so west's three changes beat east's one.

| Option | Its cost |
|---|---|
| The longer always wins | Nothing could be shortened. |
| One version vector, and one value that is the longer of concurrent ones | The result depends on the order of merging, since a value that was replaced can live on in a merged one. |
| **A count and a last choice for each origin: a multi-value register** | A few bytes for each region in a definition. |

A unit test compares it with a model in all 531,441 sequences of six changes and merges among three regions. Creating a topic counts as a choice, so a region that creates one with
`default` in a split makes it `forever` if another has set an age. Setting the retention that a topic already has changes nothing, and so does not outlast a concurrent change.

## A second look at hostile clients

The earlier attacks failed against a running cluster. Their relatives found no abort, but three ways to exhaust memory. Each input was bounded alone, and nothing bounded their sum.

| One token sends | Peak memory before | Now |
|---|--:|--:|
| 600 URLs with a bookmark of 58 KB | 5.0 GB | 0.8 GB |
| 100 reads of 256 topics of 1,024 shards | 11.1 GB | 0.4 GB |
| 192,000 requests for a list of topics, and never reads | 4.9 GB | 1.3 GB |

The last also held up another token's appends for 9 s, and now for 0.2 s. These are debug builds on a busy machine. [open.md](open.md) has what is left.

## Review of the tests that entries 182 to 184 changed

| Change | Verdict |
|---|---|
| `check/kept.rs` accepts the longer of two requested retentions (96f4204) | **Weaker than it had to be.** It accepted `forever` for any topic that was created with `default` and later given an age, with no split. It now requires that each choice was asked for. |
| `only_a_token_that_is_granted_it_may_trim_or_change_a_retention` (96f4204) | As strict. The 409 is now asked of an administrator, since the writer gets 403 first, and three cases are new. |
| `sim/tests/sim/groups.rs` (2f802ba) | As strict. An error from beginning a commit goes to the same checks as one from polling it. |
| `sim/tests/sim/snapshots.rs` (2f802ba) | As strict. Each trim names the topic that the snapshot covers, and every assertion is kept. |
| `node/tests/node/http.rs` (2f802ba) | Stricter. It names the shards to trim, and adds three refusals. |
