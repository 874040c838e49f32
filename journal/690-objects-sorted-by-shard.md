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

## Figures

`testing/bucket/replay.py`, on debug builds with four shared cores, so the times are only rough. Each is one run, unless it is a range. The topic has 1,024 partitions in three lanes.

| | Before | After |
|---|---|---|
| A replay of 100 MB | Not run | 3.5 to 3.7 s; 1,789 GETs of 101 MB |
| A replay of 1,000 MB | 15% of it in 120 s; 66,253 GETs of 142,024 MB | 32 to 33 s; 32,200 to 32,700 GETs of 2,075 to 2,190 MB |
| A quiet topic of 0.2 MB amid that | 2.9 s; 1,002 GETs of 1,905 MB | 0.8 s; 181 to 194 GETs of 1.4 to 5.0 MB |
| A group of 256 partitions that commits, on 1.2 GB in a mock that answers in 100 ms | Expelled; 51 to 61 times what it consumed | Not expelled; 2.2 times. Commits took 1.7 to 3.6 s. |

**The target of twice is missed for a wide Kafka replay.** In one run the nodes downloaded 2,075 MB and sent the brokers 2,344 MB, for 1,000 MB consumed. So the surplus is not the layout's.
From reading, it is the broker's [turns](311-consumers-share-a-window.md): after a second, a partition gives up its window and its reader, with up to 3 MiB that nobody has fetched. The disks pay the same.
A turn could stop reading and last until its window is fetched, but that delays other consumers, and was not tried.

## What is left

- A page that begins amid a bundle's entries needs the whole block, since the bundle's places count every shard's entries. That happens once for a reader that moves from a disk to the bucket.
- Shards with under 16 KiB in a block share a frame, so a reader of one of those downloads up to that much.
- A search for an offset still guesses by interpolation over the whole lane, and so may probe the bucket for an answer that is on the disks.
