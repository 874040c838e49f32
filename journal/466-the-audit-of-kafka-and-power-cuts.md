# 466: The audit of Kafka's clients, power cuts and S3

**The question.** [The last audit](435-the-audit-of-raises-and-buckets.md) left out syncs, S3, Kafka's clients, forced moves of groups, upgrades, and raises with a bucket. Do the promises hold there? The auditor wrote none of Sennit.

## What we added

We listed the promises afresh from the brief and the shortened manual. That added lines 135 to 165 to [the list](../testing/audit/PROMISES.md), and changed the wording of none.

| Addition | Why this way |
|---|---|
| `outages.py` makes a kill a power cut. A preloaded library notes each write, rename and fsync, and the cut keeps a random part of what was not synced. | A killed process keeps its page cache, so kills test no sync. As a kind of cluster, it serves three loads. |
| `s3.py` fails, loses answers, acts late, flips bits and cuts answers short. | A real server behind a proxy would need Go. This one checks no signature, which the product's own tests do. |
| `kafka_clients.py` notes every offset that any client is told, and compares it with a native replay, and then with a restore. | `testing/kafka` tries one feature at a time, and past bugs were in combinations. |
| `walk.py` takes one random step at a time, with clients that keep old topics and bookmarks. | Without concurrency, a lag or a trim has exactly one right answer. |

## What it found

| Bug | How it showed |
|---|---|
| 2600 | A producer that outlived a deleted topic got a fatal error from the next topic of that name. |
| 2601 | A stored batch that was retried after a raise was called invalid. We found it by reading, while tracing 2602. |
| 2602 | Hundreds of an idempotent producer's records were stored twice, in a lax topic. Another topic's raise had refused one of its batches, so librdkafka renumbered those that awaited a retry. |
| 2603 | While a raise was unfinished, batches that were placed by the new count were refused for 45 s. |

**Our own mistakes.** The first power cuts made the data folder anew, and the nodes rightly took it for a copy. The bucket's faults then ran on a clock of their own, which can keep a cluster unhealthy, so they now end with each node's fault.
The walk first expected a stale guard to name an entry, and its model missed entries that had just crossed the link.
