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
