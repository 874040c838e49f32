# The promises on c9b71d10

2027-01-09. Status: a measurement, by an independent test of shipping.

"Held" means that the named runs gave the line a chance to fail, and it did not. It says nothing of the known issues, whose scripts were not rerun.
The loads and checkers are those of `testing/audit`, and lines were matched to them by its PROMISES.md and its checks' names. The cuts and clocks are new.

- **`applications`,** seed 8401, rate 100, unchanged: 17 faults, 132,202 acknowledged appends from Python, HTTP and the command line. It caught 32 of 32 forgeries. Also the probes.
- **`weather.py`** adds a lasting partial cut and a stepped clock (7 s to 40 days, either way, one node or region) to every fault, on three regions of four nodes. Its links add no delay.
  `trial` 8404 (132,914 acknowledged), `kafka_clients` 8402 (92,235), `raises` 8403 (93,854), `crowd` 8405, `expiries` 8406. All passed.
- **`walk`** 8407, unchanged, passed its 900 steps. A first try was ended at step 897 by a limit of 200 s. No load had a bucket, an upgrade or a loss of unsynced writes.

43 held in part, 64 held, 12 **broken**, 167 not judged.

| # | Promise | Result | Evidence |
|--:|---|---|---|
| 1 | An acknowledged append is on every live replica of each touched chain. | held in part | by kills and wiped disks; unsynced writes were not undone |
| 2 | An acknowledged append survives crashes of all replicas but one. | held | `applications`, weather `trial` |
| 3 | Within a region, all readers see each shard in one identical order. | held | `applications`, weather `trial` |
| 4 | A multi-shard append appears in all of its shards or in none. | held | `applications`, weather `trial` |
| 5 | Multi-shard appends are ordered consistently across their shards. | held | `applications`, weather `trial` |
| 6 | No reader anywhere sees an entry before anything that its writer had seen. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 7 | Retries never duplicate. | **broken** | BUG-3632, after a restore. It held in every load |
| 8 | A crashed client's appends resolve within 2 s, and its tentative slots then block no shard. | held | `applications`, weather `trial`: 0.31 s at most, and others waited 0.51 s |
| 9 | During a split, every region keeps appending locally. | held | `applications`, weather `trial`: local waits in a split 0.29 s at most |
| 10 | Remote entries appear within 5 s of a heal. | held in part | `applications`, weather `trial`: 1.85 s at most, with small backlogs |
| 11 | During a catch-up or hot spot, local readers keep going, and see only staleness, never a stall on cross-links. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 12 | Reconfiguration fences old heads: a deposed head acknowledges nothing and answers with no old end. | held | `applications`, weather `trial` |
| 13 | Every region stores every chain, and replays each shard consistently with causality. | held | `applications`, weather `trial` |
| 14 | There is no central sequencer: no append makes a round trip to another region. | held | `applications`, weather `trial`: median append 0.06 s, and appends went on in splits |
| 15 | It carries 3 million appends a second on 400 shards, 2% of them atomic, and a regional hot spot of 800,000. | not judged | no run was aimed at it |
| 16 | An acknowledged entry was fsynced, so it survives a power cut of all nodes. | not judged | no run was aimed at it |
| 17 | No append is acknowledged on fewer than `min_replicas` replicas. | held in part | probes only |
| 18 | What any reader was given is as safe as what was acknowledged. | held in part | by kills and wiped disks; unsynced writes were not undone |
| 19 | An entry's data, key, headers, shards and stamp are the same wherever and whenever it is read. | held | `applications`, weather `trial` |
| 20 | A tail and a later replay agree, before and after any failover. Nothing is inserted behind a reader. | held | `applications`, weather `trial` |
| 21 | An append that was acknowledged before another began precedes it on every shard that they share. | held | `applications`, weather `trial` |
| 22 | Single-shard appends that a session pipelines to one shard keep their order. | held | `applications`, weather `trial` |
| 23 | All of a region's readers fit one order across all shards, remote atomic entries included. | held | `applications`, weather `trial` |
| 24 | A reader of several of an atomic entry's shards gets it once. | held | `applications`, weather `trial` |
| 25 | One region's entries replay in stamp order, in every region. | held | `applications`, weather `trial` |
| 26 | Causality holds across shards, transitively, and through third regions. | held | `applications`, weather `trial` |
| 27 | An acknowledgement that has reached the client is a cause, even if it was not awaited. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 28 | After `follow(context)`, or with HTTP's `context=`, a session in any region reads and comes after all that the context had seen, or gets a clear error. | held | `applications`, weather `trial` |
| 29 | A read to the end includes all that was acknowledged or delivered in the region, on those shards, before it began. | held | `applications`, weather `trial` |
| 30 | A bookmark or `Last-Event-ID` resumes in any region, with nothing skipped or repeated. | **broken** | BUG-3633, after a retirement |
| 31 | A reader that follows waits out failures for ever. One with an end gives a retryable error, and goes on from the same place. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 32 | An entry of up to 1 MiB on up to 16 shards is accepted, and a larger one is refused. | held | probes, with no faults |
| 33 | The SDK's own retries never duplicate, across lost replies, failovers and restarts. | held | `applications`, weather `trial` |
| 34 | A refused append is not in the log, and never will be. | held | `applications`, weather `trial` |
| 35 | A repeat under an idempotency key within ten minutes, from any process or to any node of the region, gets the first stamp and adds nothing. | held | `applications`, weather `trial` |
| 36 | Another entry under a used key gets "key reused", and is not appended. | held in part | probes only |
| 37 | An append with a key is never told "not appended". | not judged | no run was aimed at it |
| 38 | A late retry under a dated key is "too old", and never appended. | held in part | probes only |
| 39 | No key is forgotten to make room, or by a failover, a new replica or a restart. | not judged | no run was aimed at it |
| 40 | HTTP's `outcome`, Python's exceptions and the exit status (0, 1, 3, 4) all tell the truth about an append. | held in part | probes only |
| 41 | Opening a named writer fences its earlier holder, which can then change nothing. | held | `applications`, weather `trial` |
| 42 | `was_committed` gives the truth or an error, and `next_number` is true, so a restarted writer appends each number once. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 43 | A dead or paused client's appends are finished or aborted within 2 s, with its connection left open, and hold up nobody. | held | `applications`, weather `trial`: 0.31 s at most, and others waited 0.51 s |
| 44 | A region that is cut off goes on appending and reading. No local wait depends on a remote link, but for a group's move, and a short one for a new group or writer's name. | **broken** | BUG-3633, after a retirement |
| 45 | A region that is cut off fails over alone. | held | `applications`, weather `trial`: 0.28 s at most |
| 46 | After a power cut, appends wait 1.5 s at most for the other regions, whatever the links do. | not judged | `paths.py`: 27 appends took up to 1.8 s from the start of the processes, and 2.6 s once with an inner cut. The wait itself was not timed apart |
| 47 | While any path joins two regions, entries flow along it. | **broken** | BUG-3631 and 3630. With one whole link cut, 1.08 s at most |
| 48 | Remote entries flow again within 1 s of a heal. | held | `applications`: 0.99 s at most, at a round trip of 150 ms. At 0.7 s it took 1.2 s, which P/Splits disclaims |
| 49 | A backlog of 30 million is readable within 5 s, given the links and disks. | not judged | no run was aimed at it |
| 50 | A dead or slow replica delays its shards only until it is replaced, usually under a second. | not judged | no run was aimed at it |
| 51 | A slow or full node loses its lanes within a second, and `status` names it. | not judged | no run was aimed at it |
| 52 | A node that is killed, wiped or restored from an old disk rejoins and is repaired with no operator. | held | `applications`, weather `trial` |
| 53 | After a power cut, a region serves again once all of its nodes run. | held | `applications`, weather `trial` |
| 54 | While a region waits for a node, lanes whose replicas kept running go on, and history can be read as far as it is known to be committed. | not judged | no run was aimed at it |
| 55 | `admin exclude` lets a region go on, and loses nothing if each replica set has an intact disk elsewhere. | not judged | no run was aimed at it |
| 56 | `exclude_after` does so by itself, and safely. | not judged | no run was aimed at it |
| 57 | Lanes refuse appends only when fewer than `min_replicas` nodes have room. A full region serves reads, takes trims, and resumes by itself. | not judged | no run was aimed at it |
| 58 | With retention, a split that fills its share of the disk heals with no operator, and loses nothing. | not judged | no run was aimed at it |
| 59 | A large entry on a slow link costs no healthy node its lanes. | not judged | no run was aimed at it |
| 60 | A damaged record is never delivered. It is fetched again, or the reader is told `Damaged`. | not judged | no run was aimed at it |
| 61 | A region whose disks were all rolled back stops once it hears evidence, and mixes no histories. | not judged | no run was aimed at it |
| 62 | No request, and no fault within these promises, makes a node abort. | held in part | no node panicked in the five weather runs |
| 63 | If a guarded entry is appended, no other entry of its region, shard and tag lies between its bookmark and it. | held | `applications`, weather `trial` |
| 64 | The same holds with an idempotency key, over HTTP, and for a tag that is guarded but not carried. | not judged | no run was aimed at it |
| 65 | An atomic append with guards on several shards is in none if any guard fails. | held | `applications`, weather `trial` |
| 66 | A failed guard is a definite refusal, and names an entry that has the tag and follows the bookmark. | held | `applications`, weather `trial` |
| 67 | After a conflict, a read to the end is always far enough. | not judged | no run was aimed at it |
| 68 | A repeat of a guarded append under its key gets the first stamp, and does not conflict with itself, even with a newer bookmark. | not judged | no run was aimed at it |
| 69 | A guard that is older than the lane's memory of tags is refused as stale, never passed. | held | probes, with no faults |
| 70 | Guards ignore other regions' entries, so a split does not block them. | not judged | no run was aimed at it |
| 71 | A topic can be created in any region, even in a split, and is kept whatever is trimmed or replaced. | **broken** | BUG-3633, after a retirement |
| 72 | No region delivers an entry of a topic that it cannot look up. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 73 | Regions that create one name end with one topic, of the larger count, and its reader gets every entry. | held | `applications`, weather `trial` |
| 74 | A read from a stamp of its own region gives that entry and all that follows. | held | `applications`, weather `trial` |
| 75 | A read from another region's stamp gives that entry and all that does not precede it in its own region: the same entries in every region. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 76 | A read from a time skips no entry with that time or later. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 77 | A read of the last N gives the last N in this region's order, on one shard or several. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 78 | A read from the end skips nothing that is appended after it has begun. | held | `applications`, weather `trial` |
| 79 | After a bookmark is split, no shard skips or repeats an entry. | not judged | no run was aimed at it |
| 80 | After a join, each shard keeps its place, and only an atomic entry that some of its shards had yet to get is repeated. | not judged | no run was aimed at it |
| 81 | An entry's time is the same in every region. | not judged | no run was aimed at it |
| 82 | With no retention or trim, every entry stays readable, whichever machines are replaced. | held | `applications`, weather `trial` |
| 83 | A region keeps each entry for `retain_age` after it became readable there. | not judged | no run was aimed at it |
| 84 | A region keeps at least `retain_bytes` of its newest log. | not judged | no run was aimed at it |
| 85 | Retention never drops what another region has yet to get. | not judged | no run was aimed at it |
| 86 | A longer retention keeps all that has yet to be trimmed: here once the command returns, and elsewhere once that region hears. | not judged | no run was aimed at it |
| 87 | A reader is always told when history that it asked for is gone, from any kind of start. It never skips in silence. | held | weather `expiries` |
| 88 | A read fails as trimmed only if an entry that it wants is gone. `oldest` gives what is left. | held in part | weather `expiries` |
| 89 | A trim takes what its bookmark has passed, on the named shards, in that region, and nothing else. | held | `applications`, weather `trial` |
| 90 | An acknowledged trim is as durable as an entry, and reaches every node in about a second. | not judged | no run was aimed at it |
| 91 | Every other region still gets trimmed entries, even if the trim was made in a split. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 92 | A trim that is refused as a mistake changes nothing. | not judged | no run was aimed at it |
| 93 | A trimmed atomic entry stays whole on its other shards. | held | weather `expiries` |
| 94 | A topic that is kept `forever` outlasts the cluster's retention. | not judged | no run was aimed at it |
| 95 | A topic with an age keeps each entry for that long, whatever the cluster's settings. A new age counts from the change. | not judged | no run was aimed at it |
| 96 | All regions end with the same retention for a topic: the longest, if they chose concurrently. | not judged | no run was aimed at it |
| 97 | Each entry is covered by exactly one commit, in its shard's order, whichever members or nodes die. | **broken** | BUG-3634 |
| 98 | A commit's result and place are stored together or not at all. A replaced member commits nothing. | held | `applications`, weather `trial` |
| 99 | An atomic entry comes once, to the owner of its lowest shard of the group's topics. | not judged | no run was aimed at it |
| 100 | While the region is serving, a live member takes over from a dead or paused one within 5 s. | held | `applications`, weather `trial`: 3.76 s at most |
| 101 | A group resumes in any region with nothing skipped, and unless it is forced, with nothing repeated. | not judged | no run was aimed at it |
| 102 | With members in two regions at once, neither processes an entry twice, and nothing is skipped by both. | not judged | no run was aimed at it |
| 103 | A result comes after the entries that it was made from, in every region. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 104 | Over HTTP, a lost answer skips nothing, and a repeated commit gets the same answer and appends nothing. | not judged | no run was aimed at it |
| 105 | A group that is behind retention or a trim gets `Trimmed` or `Expired`, and never guesses. One with a live member keeps its places. | not judged | no run was aimed at it |
| 106 | A snapshot is found whole or not at all, and a load that a trim overtakes fails and gives no mixture. | held | `applications`, weather `trial` |
| 107 | A region's newest snapshot covers all that it has trimmed behind any of that name, so a replica can always restore. | held | `applications`, weather `trial` |
| 108 | Retention never takes the newest snapshot. | not judged | no run was aimed at it |
| 109 | A trim behind a snapshot leaves what any native group, in any region, has yet to commit. | not judged | no run was aimed at it |
| 110 | An update appends at most one entry, and was decided on every earlier entry of its region with one of its keys. | held | `applications`, weather `trial` |
| 111 | An update that declines, or fails with a known outcome, has appended nothing. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 112 | No append waits for the bucket. While it is down, nothing is evicted, and all resumes by itself. | not judged | no run was aimed at it |
| 113 | No node gives up a record before it has read it from the bucket, and old entries replay from there in the same order. | not judged | no run was aimed at it |
| 114 | What the bucket loses is uploaded again from the disks or another region. | not judged | no run was aimed at it |
| 115 | One region's bucket restores a cluster to a causally consistent point, with each atomic append whole or absent. | not judged | no run was aimed at it |
| 116 | That point has all that the region had when `status` was last healthy with no upload lag. | not judged | no run was aimed at it |
| 117 | A restore keeps stamps, times, topics, trims and groups' commits. | not judged | no run was aimed at it |
| 118 | `status` exits with 0 only if every node answers, their files agree, every lane serves steadily, every record has all its copies, no node is full or set aside, and no region is cut off or lags by over 5 s. | **broken** | BUG-3600 |
| 119 | `admin drain` returns only when forgetting the node loses nothing. | not judged | no run was aimed at it |
| 120 | A rolling restart, or adding a node, loses nothing under load. | not judged | no run was aimed at it |
| 121 | `retire --accept-loss` loses only what the region had not sent, and a new region copies all that the survivors retain. | not judged | no run was aimed at it |
| 122 | Nodes with empty disks wait for `admin found`, and a region made anew under its old name is refused. | not judged | no run was aimed at it |
| 123 | A node refuses to listen beyond loopback without TLS and tokens, unless it is `--insecure`. | held | probes, with no faults |
| 124 | A caller without a valid token or certificate gets no entries and changes nothing. | held in part | probes only |
| 125 | A token appends, reads and trims only what it is granted, and whatever can delete needs `--trim`. | held in part | probes only |
| 126 | A revoked token's connections close within a second of the node's file changing. | held in part | probes only |
| 127 | Tokens share no keys or writers, and each can get an equal share of a node's connections, slots and memory. | not judged | no run was aimed at it |
| 128 | A node without tokens refuses other sites' pages. | held | probes, with no faults |
| 129 | A group gets no entry before its causes, unless its order is `per-key`. | held | `applications`, weather `trial` |
| 130 | A group works in one region at a time. A member elsewhere takes over with nothing skipped or repeated. | **broken** | BUG-3634 |
| 131 | A group's move waits for a link unless it is forced. If two regions worked at once, `status` names what may have been done twice. | held in part | weather `kafka_clients`, librdkafka only |
| 132 | `admin retire` loses nothing without `--accept-loss`, and changes nothing if the region is cut off. | not judged | no run was aimed at it |
| 133 | A read by key gets all of the key's entries, whatever counts of shards the regions gave its topic. | not judged | no run was aimed at it |
| 134 | Offsets have no holes and never change, and a producer's run is appended once, whole, through any client. | held in part | weather `kafka_clients`, librdkafka only |
| 135 | A raise lasts, and reaches every region, even if it was made in a split. | held | weather `raises` |
| 136 | Each key keeps its order through a raise, even among appends in flight, and retries are still recognized. | held | weather `raises` |
| 137 | Readers of a topic or a key take on the new shards, and so do old bookmarks and an old `Topic`. | held | weather `raises` |
| 138 | No guard misses an entry across a raise. One from before it meets a conflict, and a tag that is no key is refused. | held in part | weather `raises` |
| 139 | A deletion ends a topic's appends, readers and groups in every region, and nothing of it appears in a later topic of that name. | held | weather `crowd` |
| 140 | A group over several topics keeps its order across all of them, and through raises. | held | weather `raises` |
| 141 | After a reset, a group gets just what a read from that start would. | held | weather `raises` |
| 142 | No member is given an entry that was skipped, and no other entry is passed over. | held in part | weather `raises` |
| 143 | A deleted group is forgotten in every region, and its next member begins at its own start. | not judged | no run was aimed at it |
| 144 | A group's lag and a topic's count of entries are exact. | held | `walk` |
| 145 | An HTTP batch keeps each key's order, and a repeat under its idempotency key appends only what is missing. | held | weather `crowd` |
| 146 | A record that is acknowledged with `acks` of `1` or `all` is as durable as any entry. | held in part | by kills and wiped disks; unsynced writes were not undone |
| 147 | An idempotent producer's records are stored once and in order, whichever of the region's brokers a retry reaches. | **broken** | BUG-3632, after a restore. It held in every load |
| 148 | A record follows, in every region, all that its own region had acknowledged or delivered before it was sent. | held | weather `kafka_clients` |
| 149 | A region's offsets have no holes and never change, and producers, consumers and native readers agree on them. | held | weather `kafka_clients` |
| 150 | A merged topic has every record of its topics, in the region's order. | held | weather `kafka_clients` |
| 151 | `ListOffsets` is exact, and the offset for a time skips no record that was logged then or later. | held in part | weather `kafka_clients`, librdkafka only |
| 152 | A topic that is not lax refuses a misplaced key, but a raise fails no record of a producer that places keys rightly. | held in part | weather `kafka_clients`, librdkafka only |
| 153 | Keys, null values, timestamps and headers come back as they were sent, under every compression and to all five clients. | not judged | no run was aimed at it |
| 154 | A group's acknowledged commit outlasts its coordinator, and the next member goes on from it. | held | weather `kafka_clients` |
| 155 | A group works in one region at a time, unless it was forced or created in a split. | not judged | no run was aimed at it |
| 156 | A group that moves skips nothing, even by force. With `client.id=_group.NAME`, it repeats nothing that it had committed. | held in part | weather `kafka_clients`, librdkafka only |
| 157 | Deleting records takes just those before the offset, in one region. | held | weather `kafka_clients` |
| 158 | No offset or commit of a deleted topic counts in a later topic of that name. | held | weather `kafka_clients` |
| 159 | What is not supported is refused, and a token's grants apply. | not judged | no run was aimed at it |
| 160 | Kafka's tools, Connect, at-least-once Streams and MirrorMaker work. | not judged | no run was aimed at it |
| 161 | The data folders and buckets of 0.3 and 0.4 open whole. | not judged | no run was aimed at it |
| 162 | An upgrade of one region at a time loses and doubles nothing, while the others go on. | not judged | no run was aimed at it |
| 163 | A restore keeps raises, deletions, offsets and the commits of Kafka's groups. | not judged | no run was aimed at it |
| 164 | A renewed token keeps its writers and idempotency keys, and no renewal needs downtime. | not judged | no run was aimed at it |
| 165 | A running client follows a node to a new address. | not judged | no run was aimed at it |
| 166 | A region that joins later gets every entry that its origin still has, whatever a third region has trimmed. | not judged | no run was aimed at it |
| 167 | If that origin is retired, it gets what the survivor that has trimmed least has. | not judged | no run was aimed at it |
| 168 | The old regions go on getting each other's entries while a region is added, if it is founded after their last restart. | not judged | no run was aimed at it |
| 169 | In a topic that has a deleted one's name, an idempotent producer's first batches are all stored, in order, whichever brokers they reach. | held in part | weather `kafka_clients`, librdkafka only |
| 170 | A read from an offset begins with just that entry. | held | weather `kafka_clients` |
| 171 | Retention keeps up with an overloaded node. | not judged | no run was aimed at it |
| 172 | Thousands of polls recover from a pause within seconds. | not judged | no run was aimed at it |
| 173 | A client waits for a founding that a slow disk holds up. | not judged | no run was aimed at it |
| 174 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | **broken** | BUG-3633 and 3634 |
| 175 | A node that comes back with an old or empty disk catches up before it votes or answers. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 176 | Data that was confirmed as saved, or that cannot be replaced, is never lost. | held in part | `applications`, weather `trial`, where no check covers the whole line |
| 177 | A batch that is answered with a definite error is not in the log, and one that is acknowledged is there once. | not judged | no run was aimed at it |
| 178 | An acknowledgement's offset is where its record is, or is negative. It is negative only for a retry of an old batch, or if another entry landed inside the batch. | held in part | weather `kafka_clients`, librdkafka only |
| 179 | Any broker recognizes a producer's retry for 15 minutes, through failovers, restarts and a token's renewal. | held in part | weather `kafka_clients`, librdkafka only |
| 180 | With `acks=0`, a failure closes the connection. | not judged | no run was aimed at it |
| 181 | Any broker serves any partition, and all give the same record at an offset, before and after any fault. | held | weather `kafka_clients` |
| 182 | A fetch skips no record in silence. An offset that is trimmed or beyond the end is out of range, and no other is. | held in part | weather `kafka_clients`, librdkafka only |
| 183 | A fetch's high watermark is at most a second or a fetch old. | not judged | no run was aimed at it |
| 184 | In a merged topic, `sennit-source` is right, an atomic entry comes once for each of its partitions, and a raise's new shards are included. | held in part | weather `kafka_clients`, librdkafka only |
| 185 | A merged topic begins after the last record that any of its topics has dropped, and needs the grant to read them all. | not judged | no run was aimed at it |
| 186 | A read by key finds the records that a producer put on the key's old partition during a raise. | not judged | no run was aimed at it |
| 187 | Transactions fail at once. Only `dev` creates a topic on its first use. | not judged | no run was aimed at it |
| 188 | A request beyond a limit closes its connection or gets the stated error, and harms no other client. | not judged | no run was aimed at it |
| 189 | A compacted topic keeps every record for ever, and `compact,delete` for its retention. `retention.ms` is the topic's retention. | not judged | no run was aimed at it |
| 190 | A config that Sennit cannot honour is refused, with the reason. Deleting, raising and changing configs need `--trim`. | not judged | no run was aimed at it |
| 191 | A topic that reuses a name begins at 2^43, and the next at twice that, so an old offset is out of range. | not judged | no run was aimed at it |
| 192 | MirrorMaker keeps each record's partition, key, value, headers and timestamp, and consumers that move skip nothing. | not judged | no run was aimed at it |
| 193 | The classic protocol works with any assignor and with static members. A commit from a replaced member or an old generation is refused. | not judged | no run was aimed at it |
| 194 | No coordinator, new or deposed, answers with an older commit than one that was acknowledged. Members join a new one in about 5 s. | not judged | no run was aimed at it |
| 195 | A group's commits are kept until it has had no member and no commit for 30 days. | not judged | no run was aimed at it |
| 196 | Members outside the group's region get no partitions, and their commits are refused. | not judged | no run was aimed at it |
| 197 | Another region takes over a few seconds after the last member has left, and never from a silent region without `--force`. | not judged | no run was aimed at it |
| 198 | If two regions worked at once, one stops when they are in touch again. | not judged | no run was aimed at it |
| 199 | A member needs `--read` for its topics, and `--read` and `--append` for `_group.NAME`. `_kafka.groups` cannot be deleted. | not judged | no run was aimed at it |
| 200 | A Kafka group and a native group of one name do not affect each other. | not judged | no run was aimed at it |
| 201 | `offset_of`, `offset_of_bookmark`, `bookmark_at` and `count_after` agree with what a reader gets, on one shard or several, and after trims. | held in part | weather `expiries` |
| 202 | `end_offset` covers all that was acknowledged or delivered before the call. `offsets` gives the first after which nothing is trimmed, and the count that is left. | not judged | no run was aimed at it |
| 203 | A repeated run gets `is_repeat`, with its first stamp if it is among the last five. | not judged | no run was aimed at it |
| 204 | A run that leaves a gap, is partly new, or has an older epoch is refused, and uses no numbers. | not judged | no run was aimed at it |
| 205 | What a client submits after a barrier follows, in every region, all that its region had acknowledged or delivered before it. | not judged | no run was aimed at it |
| 206 | A barrier stalls only while a lane and the epoch lane are both down. | not judged | no run was aimed at it |
| 207 | Entries whose loss was accepted keep their offsets. A shard with an older release's entries refuses reads from an offset. | not judged | no run was aimed at it |
| 208 | A raise must be to a multiple, and one that would take a group past 2,048 shards is refused by a region that knows the group's topics. | not judged | no run was aimed at it |
| 209 | A group shares out a raise's new shards only once it has processed the older entries from every region. | not judged | no run was aimed at it |
| 210 | A deletion or a raise fails, reorders and deletes nothing of any other topic. | not judged | no run was aimed at it |
| 211 | A deleted name can be used again once every region has heard, and not before. Tokens keep their grants for it. | **broken** | BUG-3633, after a retirement |
| 212 | After a name is reused, `was_committed` gives an error for the numbers from before, and never a falsehood. | not judged | no run was aimed at it |
| 213 | A lax topic refuses reads and guards by key. A topic is lax if either of its creators asked. | not judged | no run was aimed at it |
| 214 | An acknowledged change of a topic's configs lasts, and all regions end with the same. | not judged | no run was aimed at it |
| 215 | If regions gave a topic different counts, no key moves, a group keeps each key's order, and a guard that could miss an entry is refused. | not judged | no run was aimed at it |
| 216 | Entries with one key keep their order. A repeat of a keyless entry under its idempotency key is recognized, even across a raise. | held in part | weather `raises` |
| 217 | Creating a topic again with the same count succeeds, so each service can create its topics as it starts. | not judged | no run was aimed at it |
| 218 | The reserved headers count against no limit, and are in no list of an entry's headers. | not judged | no run was aimed at it |
| 219 | A `per-key` group gets each key's entries in order, across its topics, members and regions. BUG-2781 breaks this. | held in part | weather `kafka_clients`, librdkafka only |
| 220 | `starts_anew` is set wherever a member's or reader's order begins again. Between two such entries, causes come first. | not judged | no run was aimed at it |
| 221 | A member goes back to its stored place after its own errors, a cancelled commit or a timeout, even without `rewind`. | not judged | no run was aimed at it |
| 222 | `Replaced` means that nothing was stored. After an unknown commit, entries come again only if it was not stored. | not judged | no run was aimed at it |
| 223 | A member that leaves frees its shards at once, and one that is stuck after `max_idle`. Within a region, no safety depends on a clock. | not judged | no run was aimed at it |
| 224 | Regions that are in touch never both get a new group. After a split, the first in the cluster file keeps it, and a default start skips nothing. | **broken** | BUG-3634 |
| 225 | Every entry with two results is in the ranges that `group describe` lists. | held in part | weather `kafka_clients`, librdkafka only |
| 226 | Retiring a group's home frees the group. | not judged | no run was aimed at it |
| 227 | With `--every-region`, each region that has members processes every entry, but for those that any region is known to have committed. | not judged | no run was aimed at it |
| 228 | A skip works from any region, with no restart. A reset cancels skips, and live members then commit nothing from before it. | not judged | no run was aimed at it |
| 229 | A group with a live member, in any region, is not deleted. | not judged | no run was aimed at it |
| 230 | `read --limit` moves a bookmark or a place past only what it printed, and `--no-commit` moves nothing. | not judged | no run was aimed at it |
| 231 | Only a name's owner is told that a number was not committed. Another token or region, or any after a restore, gets an error. | not judged | no run was aimed at it |
| 232 | After `take_over_writer`, just the numbers up to the given one count as committed, and the old owner gets an error from its next opening. | not judged | no run was aimed at it |
| 233 | If two regions first open a name in a split, neither owns it. | not judged | no run was aimed at it |
| 234 | Updates of different keys run together and those of one key take turns. `decide` never sees a state that is changing or half restored. | not judged | no run was aimed at it |
| 235 | A trim behind a snapshot verifies it first, and trims nothing if it cannot tell what a group needs. | not judged | no run was aimed at it |
| 236 | A state machine saves no snapshot that it cannot decode, or in which JSON would change a value. | not judged | no run was aimed at it |
| 237 | One mistaken entry fails a batch before anything is appended. | not judged | no run was aimed at it |
| 238 | After an error, a batch's `stamps` has the true stamp of each acknowledged entry, and null for the rest. | not judged | no run was aimed at it |
| 239 | A different batch under a used key gets 422, even if the first failed. | not judged | no run was aimed at it |
| 240 | In a batch that names several shards or topics, each entry is on all of them or none. | not judged | no run was aimed at it |
| 241 | What a read gives as JSON can be appended again unchanged, by a batch or `append --input json`. `--raw` keeps every byte but LF. | not judged | no run was aimed at it |
| 242 | `caught_up` marks the end as it was when the request began, and `at_end` is true only there. | not judged | no run was aimed at it |
| 243 | An error is `retryable` only if repeating the call is safe. | not judged | no run was aimed at it |
| 244 | `/healthz` answers 200 unless the server or its disk has hung, and `/readyz` only while the node has joined and its lanes serve. | not judged | no run was aimed at it |
| 245 | On SIGTERM a node hands over its lanes, answers the requests that it has begun, and stops within 10 s. | not judged | no run was aimed at it |
| 246 | Commands that run at once may share a context file, and it loses nothing that any had seen. | not judged | no run was aimed at it |
| 247 | An interrupted Python read or `Pending` can be waited for again, and a `batch` that times out loses nothing. | not judged | no run was aimed at it |
| 248 | A region that its bucket does not match uploads, deletes and evicts nothing, and no command overwrites a newer backup. | not judged | no run was aimed at it |
| 249 | A copy of a region leaves the bucket alone if it is in other folders, is at other addresses, lacks anything, or finds the region running. | not judged | no run was aimed at it |
| 250 | A region is not healthy while its bucket lacks anything, and notices each kind of loss within the stated time. | not judged | no run was aimed at it |
| 251 | `restore` only reads the old bucket, verifies every object, and stops at a loss unless it has `--accept-loss`. | not judged | no run was aimed at it |
| 252 | A restore that stops can be run again with the same `--dir`, and is then whole. | not judged | no run was aimed at it |
| 253 | A restore usually loses no more than the last 40 s. It refuses earlier guards and dated keys, and bookmarks from beyond its point. | not judged | no run was aimed at it |
| 254 | Moving to a new bucket by the recipe loses nothing, and a change that would strand the only copy is refused. | not judged | no run was aimed at it |
| 255 | A read of what the bucket has lost fails, and skips nothing. | not judged | no run was aimed at it |
| 256 | A node that alone cannot use the bucket for 30 s gives up its lanes, and gets them back after the repair. | not judged | no run was aimed at it |
| 257 | A bucket works with Object Lock or versioning, without DeleteObjects, and on a link of 10 Mbit/s. | not judged | no run was aimed at it |
| 258 | A retired region that has heard of it acknowledges nothing more, even after a restart. A `retire` that fails can be run again. | not judged | no run was aimed at it |
| 259 | `accept-loss` refuses while any node is silent, and takes only what no disk, bucket or region has. Its readers then fail as damaged. | not judged | no run was aimed at it |
| 260 | An overrule loses nothing if one running replica's disk is complete. Afterwards a retry under a lost key is "too old". | not judged | no run was aimed at it |
| 261 | Overruling the epoch lane suspends retention until `admin set`. | not judged | no run was aimed at it |
| 262 | A lane on disk snapshots that are over a second older than another node's, or that lack a cause, waits. | not judged | no run was aimed at it |
| 263 | A node that returns with entries which its region went on without takes no lanes, and keeps its data. | not judged | no run was aimed at it |
| 264 | A lane whose replicas all restart with recent entries damaged repairs itself from any replica or region that has them. | not judged | no run was aimed at it |
| 265 | A second process with a node's name is refused. | not judged | no run was aimed at it |
| 266 | A node refuses to start, and leaves its data, if a fixed setting changed, or a region that it has met was removed or moved. | not judged | no run was aimed at it |
| 267 | Every other setting but TLS changes by a rolling restart, and running clients go on. Entries over a lowered limit can still be read. | not judged | no run was aimed at it |
| 268 | A node survives SIGHUP, a stalled stderr and a shortage of file descriptors. Appends go on past one full or hung disk. | not judged | no run was aimed at it |
| 269 | A clock that jumps deletes nothing, and forgets no key. | not judged | no run was aimed at it |
| 270 | Commands that can lose entries ask for `--yes`. | not judged | no run was aimed at it |
| 271 | Programs of different releases refuse each other, and 0.4.0 refuses a folder that 0.5 has opened. Regions of different releases count as split, and retention waits. | not judged | no run was aimed at it |
| 272 | After an upgrade, stored bookmarks, contexts, groups, snapshots and keys of 0.4 work, and no key of a stored topic moves. | not judged | no run was aimed at it |
| 273 | A client that will never be accepted gets the reason, and works again as soon as a node accepts it. | not judged | no run was aimed at it |
| 274 | A reader that stops holds up no other, a slow lane holds up only its own appends, and a replaying reader catches up. | not judged | no run was aimed at it |
| 275 | Each alert fires on the fault that it names. | not judged | no run was aimed at it |
| 276 | One node's certificate cannot pass for another's. | not judged | no run was aimed at it |
| 277 | A node takes up a valid new certificate within a second, and ignores a tokens file that has a mistake. | not judged | no run was aimed at it |
| 278 | A renewed token's old secret works until `revoke --old`, and not after. `drop-old-authority` refuses until every certificate is renewed. | not judged | no run was aimed at it |
| 279 | A URL without an authority never sends a token. | not judged | no run was aimed at it |
| 280 | `--append all` cannot save a snapshot, and a token that may not read a topic cannot give it a group. | not judged | no run was aimed at it |
| 281 | The console shows only the entries that its token may read, and only as text. Faults work only under `dev`. | not judged | no run was aimed at it |
| 282 | The chart founds a region only at `helm install` with `founding.enabled`, and never after 30 minutes. | not judged | no run was aimed at it |
| 283 | The chart's pods become ready after a founding or a power cut, and restart in turn with nothing lost. | not judged | no run was aimed at it |
| 284 | A changed Secret's tokens and certificates take effect with no restart. | not judged | no run was aimed at it |
| 285 | `deploy/install` replaces each file all at once, and starts nothing. | not judged | no run was aimed at it |
| 286 | The guides' programs do what they say: one invoice for each order, no overdraft, no double payment, and never two owners. | not judged | no run was aimed at it |
