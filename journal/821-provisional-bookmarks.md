# 821: Provisional bookmarks for Kafka's commits

2027-01-10. Status: built. Code: `crates/kafka/src/group/bookmarks.rs`.

## The problem

Each commit is stored with a bookmark, and to find one for an evicted offset reads the bucket. With 256 partitions, two members and a bucket that answers in 100 ms, a commit took up to 3 s. That grows with the partitions and with the bucket's delay, and a session may be as short as 6 s (BUG-4572).

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Answer heartbeats out of order | Kafka's protocol forbids it, and Java's client fails. |
| Count a member as heard while its commit waits | librdkafka ends its own session when it gets no answer. |
| Refuse a slow commit, and keep the search for its retry | An automatic commit is never retried. The next has other offsets, so none would succeed. |
| Take bookmarks from the readers that serve the fetches | Those are on other brokers than the coordinator, and brokers do not talk to each other. |
| **Log the offset now, and the bookmark later** | The group's own region needs only the offset. |

## The design

A commit that has no bookmark after 2 s gets the partition's last one, with a mark. That skips nothing, so trims behind snapshots need no change. The broker still checks that the offset is of this numbering, and not beyond the end, which takes no reading.

The coordinator goes on searching, and logs the commit again **under the same version**. A merge prefers the form that is exact up to the higher offset, so it stays a join, and no later commit can be overwritten. If the group has committed again meanwhile, what was found becomes that commit's provisional bookmark.

| It meets | What happens |
|---|---|
| A move to another region | `OffsetFetch` there says to ask again, until the true bookmark arrives. |
| A forced move, or a group that accepts repeats | It resumes at the provisional bookmark, or at the oldest record if that is later. |
| An overrule or a restore | The offset can no longer be found, so the repeats are unknown, and the consumer is refused with the ways on. |
| A change of coordinator | The node may not read the topic by itself. So the search begins again at the group's next commit or `OffsetFetch`, with that caller's token. |
| A trim, or lost records | The commit gets what it would have got at once: no bookmark, or the earlier one. |

With 1,024 partitions, commits then took 0.2 to 2.2 s, and nobody was expelled. That was one run of a debug build on four busy cores, which downloaded 4.1 times what it consumed.

## Limits

- A commit still waits for a lane that is down, for up to 10 s.
- **A wrong guess:** the test first hung with the fix in place. A new coordinator was loading the groups' own log, which had been evicted too. That still waits for the bucket.
- `OffsetFetch` after a move searches too, and has no such bound.
