# 410: A raise is a fence at an epoch, which every record names

2027-01-08. Status: in use. Code: `crates/protocol/src/region/epoch/raises.rs`, `crates/client/src/machine/append/placing.rs`, `crates/client/src/machine/read/raises.rs`.

## The problem

A topic that was created too small stayed so. More shards are of use only if keys move to them, and a key's order, guards, repeats and numbers all rested on its one shard.

## Options

These were reasoned about, and only those in bold were built.

| For | Option | Why not, or what it costs |
|---|---|---|
| Telling readers | A notice on each connection, as for deletions | It can be lost, and a node that only holds history may never have heard. |
| | The region's own slot in a record's dependencies | No format changes. But about 25 places take every dependency for a remote one. |
| | **A field of the record's header, behind a flag bit** | About ten bytes in each record, once a region has had a raise. Pages, updates, ends and buckets all carry it unasked. |
| Telling writers | Never refuse, and let each client change when it hears | Two clients could invert a key's acknowledged entries, and no group could ever part a class. |
| | Warn, wait, and then refuse | A writer with a full buffer would see errors. |
| | Refuse only batches that have the topic | Another topic's entries in such a batch would be overtaken. |
| | **Refuse every older batch, and place its entries again in the client** | Every client that places keys pauses each lane at each fence. A batch keeps a note of each key's hash. |
| Guards | Also append to the key's first shard, as for 0.3's moved keys | Every guarded append would span two lanes for good. |
| | **A guard from before the raise is stale** | A reader's bookmark must move there with no entry. Groups needed that too. |
| A tag that is no key (BUG-2380) | Allow it, as a topic of several shards does | Keys that shared a shard stop sharing the tag, silently. On one shard, that is all keys. |
| | Add the name's shard to the entry | Programs would go on, but Kafka's consumers would get the entry twice, and a group might give it to another member than its key's. |
| | Keep tags on the first shard, apart from the entry | The only way that needs no change of programs. Lanes would have to lock for entries that they do not hold, and each such append would span two lanes for good. |
| | **Refuse it unless it is on its own shard, as a key** | It also refuses a tag that only one key ever had, such as `account-17` with key `17`, since no client can tell. |
| A group's limit (BUG-2382) | Lift it | A plan is one entry, with a place for each shard. |
| | **The epoch lane refuses the raise** | Raises in two regions at once can still pass it. |
| A keyed batch | Keep each part's key in the lane of its first shard | That lane does not append it. |
| | **Cut it by each count since its key was bound** | A repeat across a raise sends its entries twice. |
| A named writer | Ask every lane of the key's class | A lane that had passed the number before the key came there would say yes. |
| | **Each lane counts the writer's batches afresh after a raise** | A lane lists up to 2,048 earlier eras and gaps. |

A region also opens a fence when it hears that another has finished its raise, since groups go by that. So three regions make up to three fences each.

## Measured

One Python writer kept 5,000 keyed appends in flight, at 66,000 a second, while its topic went from 2 shards to 4, 16 and 64. Two regions of three nodes shared six cores of a busy machine.
Each raise took 49 to 67 ms, and the writer's longest pause was 35 ms. A follower in the other region got all 298,743 entries, each key's in order.

## Wrong guesses

- Every script's tag was its key, so guards were thought to be kept. A user's first try had one shard, and a tag that many keys shared.
- A restore was thought to need nothing. But its catalogue can have a raise whose fence no restored record has, so a new head now opens one.
- The record that stands in for a retired region's raise had no fence, so no group heard of it. A script found that.
- The first seeds lost committed records, which looked like a fault of recovery. With programs on the real SDK the world follows no commits, so it had wiped the last good disk. These seeds now damage no disk.
