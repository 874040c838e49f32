# 323: The next topic of a deleted one's name has another id

2027-01-08. Status: in use. Code: `crates/protocol/src/region/deletions.rs`, `crates/protocol/src/keep/retention/deleted.rs`, `crates/client/src/machine/known_topics.rs`.

## The problem

A mistyped topic stayed for ever. Deleting is easy, and using the name again is not: clients, bookmarks, groups, tags, producers and totals all name shards, and a region in a split goes on appending.

## Options

Both were designed, and the second was built.

| | The same id, and a fence at an epoch | **Another id** |
|---|---|---|
| A client that has not heard | Each append and page must carry a count of changes, or keys land by the old count | Its appends go to shards that are refused for good |
| Starts, bookmarks, groups, guards, producers, snapshots | Each needs a floor for each region | Nothing to do |
| Offsets | Go on from the old topic's | Begin at 0, as Kafka's clients expect |
| Late entries from a split | Must be told from the new topic's by stamp | Are trimmed whenever they come |
| Grants, which are ranges of ids inside tokens | Unchanged | Must cover the new id |

The next paragraphs describe the first design of ids, which [326](326-what-a-name-or-key-carries-over.md) replaced before any release. It also moved Kafka's offsets.

For grants, a later topic's id differs from the first only in its low ten bits, and a grant covers all 1,024. A region refuses a second name in that family.
That leaves 41 bits to tell names apart, where there were 51. So one cluster in 44,000 that has 10,000 names will see one refused.
Someone who can choose the name that an administrator grants could search for one in another's family. That took about 2^51 hashes, and now takes 2^41.
Two topics that 0.4 stored in one family now share their grants, with the same odds as a refusal.

| To close that | Why it was not done |
|---|---|
| Hash each later id whole, and have a node derive all 1,024 for each granted name | A search takes 2^51 again. But a grant still covers 1,024 ids, so accidents are as likely, and no region could refuse them. |
| Put later ids in a range of their own | It protects only topics that were never deleted. |
| Have the client show the node the name and the number, on each connection | This closes it, with hashed ids. It needs a step before a connection's first request for the topic, and was not built. It changes stored ids, so it must come before format 6 is released. |

## What raising a count can share

The lanes' confirmation and the notice to clients carry any change of a topic. But the notice is only prompt, and a raise needs more: a reader must not pass an entry on a shard that it has not heard of.
So a raise still needs the count of changes in each page, or readers that select a topic and not its shards.

## Size

Entries come from the totals. Bytes are estimated from a sample, since an exact figure after a trim needs a running total of bytes in every chunk's header.
