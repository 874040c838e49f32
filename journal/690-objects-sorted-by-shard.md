# Objects are sorted by shard

2027-01-10. Status: in use. Code: `crates/storage/src/archive/blocks.rs` and `pages.rs`.

## The problem

A block of an object held 2 MiB of whole records. A reader of one shard downloaded all of it, and only the node's cache kept its neighbours from doing the same.
Kafka's partitions each have a reader, and drift apart, so [a group downloaded up to 389 times what it consumed](bug-4341-replays-downloaded-their-neighbours.md).

## The options

These were weighed on paper, and only the last was built.

| Layout | Against it |
|---|---|
| Keep the blocks, and hold a group's partitions together | It does nothing for a quiet topic, or for a consumer of one partition. |
| Sort the whole object by shard | A reader of whole records, such as a region that catches up, needs 32 MiB in the cache for each stream, or downloads them for every page. |
| A pack's blocks, at 2 MiB | With 340 shards in a lane, a request gets 6 KB. That is 170,000 requests a gigabyte. |
| **A pack's blocks, which grow with their shards** | See below. |

A block has 64 KiB for each of its shards, from 2 MiB up to 16 MiB, or an eighth of the uploader's cache for blocks. So the cache that a replay needs follows the number of shards, and not of lanes.
The layout and its code are the pack's. The object's directory gains each block's shards, with their newest stamps and sizes, which is also what [freeing](691-rewriting-objects.md) goes by.

- A reader that wants half of a block or more downloads it whole, as before. Otherwise it downloads its frames, in 16 requests at most.
- It needs the block's headers only to begin or end inside the block, so a quiet shard costs one request for each block that has it.
- Requests are smaller, so a node has 64 reads of single shards under way, in place of 8. Their threads start when they are needed.
- A sorted block drops its chunks' checksums. So a block with a chunk that fails its own is written the old way, and stays as damaged as it was.

## What is left

- A page that begins amid a bundle's entries needs the whole block, since the bundle's places count every shard's entries. That happens once for a reader that moves from a disk to the bucket.
- Shards with under 16 KiB in a block share a frame, so a reader of one of those downloads up to that much.
- A search for an offset still guesses by interpolation over the whole lane, and so may probe the bucket for an answer that is on the disks.
