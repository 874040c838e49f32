# An independent test of ledgers over HTTP, erasure, compressed fetches and quotas

2027-01-10. Status: a review. Code: `testing/reproductions/ledgers`.

Each load records what its clients send and are told, on real processes that are killed, paused, wiped, isolated and split. It then checks that against the log. The machine was several times overloaded, so no time was judged.
Two promises were broken, and are mended: [BUG-4610](bug-4610-a-new-numbered-key-was-too-old.md) and [BUG-4611](bug-4611-an-old-disk-passed-for-erased.md). No run lost, doubled or reordered an entry.

"Once" marks a throwaway script, which is not kept.

## Ledgers over HTTP, Go and Java

`ledger_under_faults.py` has two regions, a bucket, eviction, eight faults, two raises and two splits of lanes. Seeds 1 to 6 had 59,000 acknowledged entries. Four had the Go and Java clients, and the other two had TLS.

| Promise | Verdict |
|---|---|
| A key can be used for ten minutes, at any node of its region | **Broken** for numbered keys (BUG-4610). It held in seeds 2 to 6, after the fix. |
| A repeat appends nothing and gets the first stamps, under plain and numbered keys, after a hang-up, a raise or a split | Held |
| If every attempt says `refused`, the entry is not in the log | Held, for 2,100 entries. Nearly all were failed guards. |
| Entries with one key keep their order, and an entry with several is on all of their shards | Held |
| Guards with `tag_keys` hold in a batch, from the bookmark of a read with `only` or `last` | Held. Only seeds 5 and 6 guarded from `last`. |
| `only` and `last` give every entry of the keys and no other, in both regions, from bookmarks that roam, and after a trim | Held, with keys of 23, 24, 80 and 81 bytes too |
| A key's last entry is no older than one that was acknowledged, given its context in another region | Held |
| A search for the last entry fails at a trim | Held |
| Go's and Java's tails by key skip and repeat nothing | Held |
| Python, the command line and HTTP agree on a key's entries, and no reader or Kafka consumer sees the list of keys | Held, once, with no faults |
| A key expires after ten minutes; joined contexts; groups over HTTP; `TooFarBack`; `UnrecordedKeys` | Not judged |

## Erasure

`erasure_under_faults.py` puts random marks in data, keys and headers, and searches every file, logs included, and every Zstandard frame. Before each erasure the search found the marks in dozens of files. Seeds 1 to 8 ran, the last after both fixes.

| Promise | Verdict |
|---|---|
| When `status` first says that it has finished, no file or object has a mark, with appends, faults and a split of lanes under way | Held |
| The same, of every node that answers | **Broken** by an old disk that only clients can reach (BUG-4611) |
| An old disk that rejoins is purged, and so is a restored cluster | Held |
| Nothing else is lost, in either region or after a restore | Held |
| No offset moves, and a Kafka group resumes at its record after a restore | Held. Seeds 3, 4, 6 and 8 had the group. |
| A running reader by key skips nothing | Held. None was overtaken, so its error was not judged. |
| Kafka's consumers get no erased record once the order returns, and a repeated batch does not bring one back | Held, once |
| It waits for a node that is down, and for a region until that is retired | Held, once |
| It takes what 0.6.0 stored, a deleted or trimmed topic, a snapshot, and rival counts and raises from the other side of a split | Held, once each |
| It finishes on a full disk, and beside a drain and a new node | Held, once each |
| After an overrule to old disks, no reader gets the entries, and they are purged again | Held, once |
| `status` names a bucket's old versions | Held, once, on versitygw |
| An atomic entry after two overrules; objects before an accepted loss; a new region; the grant; a large disk | Not judged |

## Kafka, quotas and links

`kafka_under_faults.py` has a producer for each codec, transfers over HTTP, and a quota and a topic's codec that keep changing. Seeds 1 to 3 had 24,000 records, all through librdkafka over TLS.

| Promise | Verdict |
|---|---|
| Consumers get each record whole, once, in order and at its acknowledged offset, with a limit of 300 bytes or 1 MiB, and after 40 random seeks | Held |
| Only an atomic entry's primary has its key | Held |
| A throttled client gets no error, and loses nothing | Held, through all three ports, and once for Go and Java |
| A change of quota takes effect within a second | Held at the node. librdkafka first sat out the pause that it had been given: a minute, for 600 KB at 10 KB a second. The manual now says so. |
| `max.message.bytes`, `LogAppendTime`, limits on timestamps, keys in compacted topics, and creation on first use in `dev` | Held, once |
| A striped link that loses connections in a catch-up loses nothing | Held, once: 13 cuts amid 120 MiB, over TLS |
| Which codec is on the wire; other Kafka clients; fair shares between tokens; that a quota causes no failover; the fixes that follow an overrule | Not judged |

## Wrong guesses, and leftovers

- The Kafka load first failed by its own mistakes: it forgot that a copy has no key and gains a header, and that each region's offsets have their own base. The erasure load first waited for the end of a partition that never stopped growing.
- A fast relay left a link on one connection. It took a limit of 1.5 MB a second on each to make it stripe.
- `sennit erase` can print "atomic entries stay on these shards: a deleted topic's", once for each shard, even if that topic is erased too. It errs on the safe side.
- Two runs of the erasure load took 30 s longer than the others to reach their order, once it had gained Kafka's commits. Such a commit alone takes under a second. That was not traced.
