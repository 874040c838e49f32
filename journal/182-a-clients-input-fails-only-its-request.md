# A client's input fails only its own request

2027-01-02. Status: adopted. Code: `crates/http/src/isolation.rs`, `crates/node/src/process.rs`, `crates/client/src/machine/group/log.rs`.
Repeat with `cargo run -p sennit-fuzz -- --target group`, and likewise `snapshot`, `metadata`, `query`, `time` and `bookmark`.

## The problem

Every panic aborted the node, which is right for a broken invariant of the protocol. But the node also runs libraries and the SDK on what clients write.
Testing from outside aborted a node with one GET, and a whole region with one record in a group's log. The fuzzer had sent neither: it knew six paths, and no record.

## Options

| Option | Its cost |
|---|---|
| Fix each panic | The next library has another. |
| Serve HTTP from a process of its own | It would also contain a failed allocation. But it is a second process to supervise, and one token could still stop it for all. |
| **Let a panic on the HTTP thread unwind, and bound what each input can cost** | A failed allocation still aborts, so each bound must be found by reading and fuzzing. |

The HTTP thread holds none of the protocol's state, and reaches the log as any client does. A handler that panics, or takes 90 s, gets an error whose outcome is unknown.
Its token's SDK client is replaced, since the panic may have left that half changed.

## The bounds

| Input | Before | Now |
|---|---|---|
| A bookmark | Quadratic in its parts, which could overlap | Checked as it is decoded, and O(n log n) |
| A bookmark in a record | Any number of parts, each about 900 bytes in memory for 6 in the record | 1,024 parts |
| A plan | Any owners, each spelled out as up to 1,024 shards | 2,048 members, and each shard of the topic once |
| A group's log | Read without yielding | 64 records at a time |
| `last=N`, and the search for a plan | A stamp in memory for each entry of the log | 100,000 and 65,536 |
| Topics that a token creates | All 10,000 | 1,000 in each region |

The quota is counted in each region alone, so it holds in a split. Letting a token have a share of what is left would not: three regions would each give it the same share.

## What the fuzzer found

Nothing more, in 20 million bookmarks, 10 million times, 200,000 group records, 60,000 snapshot records, a million payloads and 60,000 requests. The bounds above came from reading.
With the two original panics put back, `time`, `query` and `group` each fail within seconds.
Its first version for snapshots got 8% of inputs past the index, because one forged floor hides a name's snapshots for good. With a new region every five records it gets 42%.
