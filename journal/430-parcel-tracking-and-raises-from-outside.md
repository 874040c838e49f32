# 430: A parcel tracker, and raises, tried from outside

2027-01-08. Status: done. The programs were not kept.

## The service

A Python worker read `labels` and `scans` in a `per-key` group, and committed each parcel's place to `status`. It was written from the README and the pages that it links to.

| Mishap | What mended it |
|---|---|
| The topic `scnas`, which the group had already joined | `topic delete`, then `group delete`, as the worker's error advised |
| A scan that is not JSON stopped both workers | `group describe`, `read --no-commit`, `group skip` |
| Too few shards | `topic resize` |

Only words stood in the way. The README and the guide said that a count is final, and `sennit --help` named none of resize, skip or reset.
Two small things remain: `read --group` needs the group's topics repeated, and `append --input json` takes only a string as `data`.

## Raises

These ran on two regions of three real nodes, and in the simulator with the nodes' notices lost.

| Tried | Outcome |
|---|---|
| Twelve keys that hop between topics, some also between regions, under a group of seven, with nine raises, a split, a kill and a move | 8,580 entries, each once and in its key's order |
| Rival counts and raises in one split, with followers, bookmarks of keys, guards, idempotency keys, a named writer and state machines | Right |
| Every kind of start, trims behind a snapshot and a group, retention, HTTP's followers, a deletion against a raise | Right |
| A topic of one shard, with a tag that is not the key | **Six of ten rivals won one seat.** Before the raise, one did ([BUG-2380](bug-2380-a-raise-parted-the-entries-of-a-tag.md)). |
| The same without keys, in flight at the fence | One tag landed on eight shards |
| `topic_size` with an old `Topic` | 41 of 50 |
| Kafka's producers | [BUG-2340](bug-2340-a-kafka-producer-kept-the-old-count.md) |
| Kafka's merged topics | [BUG-2341](bug-2341-a-merged-topic-missed-the-shards-of-a-raise.md) |
| A trim by a client that had not heard | It left 20 of 40 entries ([BUG-2381](bug-2381-an-old-topic-counted-and-trimmed-its-old-shards.md)) |

No fault was in the fence. Each was in older code that took a settled count for final.

A key's bookmark lists its class shard by shard, so after a raise from 2 to 1,024 it has 12,000 characters. It still worked over HTTP.
