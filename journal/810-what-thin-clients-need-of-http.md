# 810: What thin clients need of HTTP

2027-01-10. Status: in use. Code: `crates/http/src/terms.rs`, `batch.rs` and `binary.rs`, and `crates/client/src/recipes/batch.rs`.

## The problem

A ledger in Go had to implement murmur2 and name shards by number, because a request took one key. Clients for Java and Go were to be about 1,000 lines each, with no placing, ordering or merging of their own,
and yet make 200,000 appends a second.

## Decisions

| Need | Chosen | Not chosen |
|---|---|---|
| A transfer | `key` repeats, and `tag_keys` tags each on its own shard. | `tag=` for each key works too, but puts every name on every shard: 16 keys would be the limit of 256 tags. |
| Guards in a batch | Such an entry takes the atomic path under a key of its own, and has its own outcome. | Keeping their order with plain entries would take a commit for each in turn. |
| A mistaken entry | It fails the whole request, which names it. | Leaving it out would cut the parts differently if a repeat found no mistake, as after a topic is created. |
| A session's context | A request takes several, and the node merges them. | Merging in the client needs the format of a context in three languages. |
| "Not appended" under a key | An error says whether this *attempt* was refused. Only the client knows whether it sent another. | |
| Entries | Fields with a kind and a length | Java has no JSON of its own, and binary data would need base64. |

## Numbered keys

A batch under an idempotency key took a request for the key, a commit to bind it to the entries ([322](322-a-batch-has-a-key-for-each-lane.md)), and then the commit of its parts. `KEY+N` drops the first two.

The binding did two jobs. It refused other entries under the same key, which a client that counts never sends. And its epoch said from which raise or split on to cut the batch. The key's date can do that, if no attempt lands before it.
The first draft took that for granted. But a node whose client has yet to see the date could land a part in an earlier epoch, by an earlier cut, which a repeat elsewhere would not try. So such a client first passes a barrier.
For as long as a key from before a raise is in use, each batch spends a round trip on the old cut.

A key for each lane that a batch touches still counts against `max_keys`. One token has room for 13,000 a second, which is 800 batches over 16 lanes.

## Measured

A driver in Go shared four busy cores with one node, whose log was in memory. Entries had uneven keys and 200 bytes, in batches of 2,000 over 16 shards. These are the HTTP threads' CPU microseconds for each entry, in a release build without LTO.
The rows above the blank one were taken together, while the machine was slower.

| | µs |
|---|--:|
| Append: JSON under a plain key | 2.18 |
| JSON under a numbered key, which needs no SHA-256 | 1.70 |
| Binary under a plain key | 1.65 |
| Binary under a numbered key | 1.15 |
| Read: pages of JSON, each with a new reader | 2.29 |
| A binary stream | 1.12, 1.14 |
| | |
| Append, as above | 0.82, 0.86 |
| With stamps written by `itoa` | 0.80, 0.73 |
| Read, as above | 1.03, 1.03 |
| With that, and one lookup for an entry's names | 0.85, 0.75 |

Two connections then appended 330,000 a second, and one read a million. What is left is flat: copies take a tenth of an append, and the SDK's merge most of a read.

On three nodes, the median lone append took 0.84 and 1.02 ms from Rust. As a batch of one under a numbered key it took 1.09 and 1.11 ms with a context, and 1.46 and 1.59 ms with the barrier.
In a slower run that batch took 2.1 ms, against 3.9 ms under a plain key, and 4.5 ms for a keyed `/v1/append`, which needs the key's lane too.
