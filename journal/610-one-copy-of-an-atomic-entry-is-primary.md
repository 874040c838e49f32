# 610: One copy of an atomic entry is primary

2027-01-10. Status: built. Code: `crates/kafka/src/atomic.rs`, `Topic::shard_of_key_at`.

## The problem

An atomic entry is on each of its partitions, and Kafka's consumers read those apart. So they got it several times, and [a Streams view doubled each transfer](bug-4040-kafkas-consumers-got-an-atomic-entry-once-for-each-partition.md).

## What a consumer gets

| Option | Verdict |
|---|---|
| Give the entry on one partition only | A consumer of bob's partition would miss ann's transfer to him. |
| Only add a header | Every existing program stays wrong. |
| Give the key to one copy, and mark them all | Chosen. Streams leaves out records with no key, and other consumers can filter. |

In a merged topic the other copies' offsets are empty, so every stored offset still names the same entry. The primary takes the last of its topic's offsets.
At its own offset it could be followed by empty ones. A consumer would then commit inside the entry, show lag for ever, and get the entry again in another region.

## Which copy

The copies are fetched through different brokers, in different regions, days apart. All must agree, or an entry has two primaries or none. And the primary should be on its key's partition, where Streams keeps that key's state.

| Rule | Verdict |
|---|---|
| The lowest partition | It is stable, but puts a key on a partition that is not its own. |
| The key's partition by the topic's present count | A raise would move the primary of old entries. |
| The lowest in the key's class, by the topic's stride | A topic that began with one shard has one class. A lax topic's stride changes at a raise, and any topic's when a rival count is heard of. |
| Have the writer store the choice | Stored entries lack it, and an append in flight is placed again at a raise. |
| The key's partition by the count that the entry's own region used at its stamp | Chosen. |

The definition already has each region's raises, and the catalogue each region's first count, which a lookup now gives too. A client hears of a fence before any entry that follows it (K4), so a broker asks nobody while the topic is settled and has not been raised since.

An entry stores one key, and its shards in ascending order. So the order in which an append named its keys is not known, and an entry with no key has its primary on the lowest partition.

## Records that are copied

Streams, Connect and MirrorMaker produce the headers that they fetched. To refuse the mark, like other reserved names, would stop them. To keep it would let a plain record pass for a copy, and to drop it would lose what was acknowledged. So it is renamed to `sennit-copied`, which has the same length.

## Limits

- A region that 0.7.0 added after a raise (BUG-5310) may never have known the first count, and takes the stride for it. That differs only in a lax topic that was raised to no multiple, or after rival counts. Each region still has exactly one primary, but two regions may choose differently among such a topic's oldest entries.
- While a topic is unsettled or has just been raised, a fetch of a keyed atomic entry needs the epoch lane.
