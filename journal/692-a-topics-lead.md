# A topic's lead bounds a search by timestamp

2027-01-10. Status: in use. Code: `crates/wire/src/timestamps.rs`, `crates/client/src/offsets/timestamps.rs` and `crates/kafka/src/time_index.rs`.

## The problem

Kafka's offset for a time is that of the first record whose producer's timestamp is that late. No server read those, so [a broker read the whole partition](bug-4344-a-search-by-time-downloaded-the-topic.md).

## The options

These were weighed on paper, and only the last was built.

| Design | Against it |
|---|---|
| Store the broker's index | The first search still downloads everything. |
| Refuse timestamps from the future, as Kafka can | It breaks producers that work today, and its usual margin of an hour is an hour of reading. |
| The latest timestamp of each shard in each object's directory | It is exact, but needs a new kind of seek, and doubles the directory's lists. |
| **One number for each topic and stream** | One timestamp from next year sends the topic's searches back a year, for good. They are then as slow as before. |

A topic's *lead* is the most by which any of its timestamps has been after the time at which that entry was logged. An entry that was logged before `T - lead` has a timestamp before `T`.
So the search by the log's times, which bisects, says where the broker may begin.

The uploader finds the lead, since it expands and compresses every byte anyway, and the head commits it if it has risen. That walks each topic's entries once more, off the protocol's thread. Appends pay nothing.
The bound covers only what is uploaded, so a search also reads the last `upload_after` or so, from the disks. It comes with a shard's count, so there is no new request.

On a topic of 953 MiB, the offsets of a moment ago cost 42 MiB in 53 GETs, and 41 MiB after a rolling restart. They had cost 870 to 900 MiB.

## What is left

A search begins at the first record, as before, in a region with no bucket, for a topic that had objects before format 8, and after a restore. Records that are backdated by days are read from the time that is asked for.
