# 465: How the audit grew

**The problem.** Each audit added scenarios to [the harness](../testing/audit), and rows to its README, which reached 3,400 words. A reader could not find how to run it, or what it had last found.

**The choice.** The README now says only that, and [the list of promises](../testing/audit/PROMISES.md) has a result for each line. The rest is below, as it stood before [journal 466](466-the-audit-of-kafka-and-power-cuts.md).
Earlier runs are in journals [435](435-the-audit-of-raises-and-buckets.md), [350](350-the-audit-after-the-rebuild.md) and [263](263-the-audit-of-0.5.md), and in [the audits before 0.5](audits-before-0.5.md).

The first harness was written from the documents, `--help`, `/openapi.json` and the Python package's docstrings, by someone who had not read Sennit's source.

## How it works

A seed runs `sennit dev` with its defaults, at about 4,500 appends a second on 24 shards, for about a minute.

| File | What it does |
|---|---|
| `adapters.py` | Python, HTTP and the command line behind one face, so that contexts, bookmarks and keys pass between them. |
| `clients.py` | Pipelines; traders that read A, write B and write A, at home or across regions; repeated keys; named writers; followers, tails and roaming bookmarks; replays from every kind of start; rival guarded appends; rival topics. |
| `applications.py` | Members of groups, trimmers, savers and loaders of snapshots, and rival state machines, with their checks. |
| `backups.py` | Restores a cluster from a bucket, and checks what it holds. |
| `trial.py` | Kills, pauses, wipes, rolls back and corrupts nodes; kills them all; cuts links, one way too; kills and freezes clients; fences writers; slows and fills disks; follows the operator's recipes. |
| `drills.py`, `ledgers.py` | Scripts that add, delete or lose history on purpose, with a load and checks of their own. |
| `mishaps.py`, `disputes.py` | More such scripts, and the loads and checks of late retries and rival counts of shards. |
| `deployment.py`, `links.c`, `resolver.c` | A cluster from `sennit init`, with a resolver and a proxy for each pair of nodes, for the faults that `sennit dev` lacks. |
| `crowd.py` | A run of its own, with `SENNIT_BINARY` set and a seed as its argument: 60 readers on one client, keyed HTTP batches, groups of two topics, and a topic that keeps being deleted. |
| `raises.py` | Run like `crowd.py`. Two regions raise counts of shards under pipelines, repeats, guards, a named writer and tails, while groups are moved and reset. |
| `trespass.py` | What hostile tokens try under load. |
| `record.py` | Writes down every request before it is made, and every answer. |
| `safety.py`, `timing.py` | Judge the record. A stamp is only a name to them. |
| `self_tests.py` | Spoils the first seed's record once for each check, which must then complain. |
| `interface.py`, `security.py` | Try single commands and requests on a quiet cluster, without TLS and with it. |

A *scenario* is a further run under the same load and the same checks.

| Scenario | What happens |
|---|---|
| `tls` | Every fault again with TLS and tokens, and a split of 12 s, a rolling restart and a drain. |
| `catch_up` | On links of 30 Mbit/s, splits of 10 s with a failover and frozen readers in each. While the backlog crosses, its receivers or senders are killed and wiped, links are cut again, or every node is killed. Bookmarks roam throughout. Heals are not timed. |
| `overload` | Eight more clients send 160 MB to one lane at once, while its head is killed and wiped, its replicas are paused, or every node is killed. |
| `moves` | Six nodes a region, so that lanes leave their history behind. Disks are slowed and filled. Nodes are added, drained, forgotten, replaced and excluded, and every disk is replaced in turn, among the faults that destroy copies. |
| `retention` | The same on five nodes, which keep 40 s. No whole replay is left, so a follower takes down each region's order. After each fault, every shard is replayed from its oldest entry. |
| `isolation` | A head is cut from everyone, or from its own region only, and two replicas are wiped. |
| `applications` | Every fault again, beside the programs of `applications.py`. Members of groups are killed and frozen. |
| `applications_retained` | Those programs under the faults of `retention`. Their own topics are kept for ever. |
| `bucket` | Every fault again, with a folder for a bucket and disks of 256 MiB. The bucket goes away for 12 s. The cluster is restored from it under load, and again at the end. |
| `bucket_losses` | On such disks, a region's bucket is emptied during a drain, a repair, a split and a power cut. The cluster is then restored from the last one that was. |
| `settings` | Retention is raised and lowered again while a head is down, among new nodes and power cuts that bring back old disks. |
| `restores` | The programs of `applications.py` with a bucket, which is restored six times. In each restored region the group must finish its work exactly once, and the snapshots and the state machine must load. |
| `host_names` | Nodes dial each other by name. Lookups take 100 ms in one split. In another, those across the cut time out, while nodes restart. Clients still use addresses. |
| `lost_route` | One node at a time cannot call the other regions, and a second node restarts meanwhile. Entries must still cross within 5 s. |
| `slow_link` | One link has 4 Mbit/s and a backlog of 10 MB. After the heal, entries must cross a fast link within 5 s. |
| `hostile_tokens` | Tokens exceed their grants, are revoked ten at once, and send requests that swell in memory. |

A *drill* is run with `--scenarios` too. Its clients post to topics and shards, and it notes which posts each later reading is owed. `--rate` does not apply.

| Drill | What happens |
|---|---|
| `new_region` | A `forever` topic grows to six times `retain_bytes`. A region is added under load, and its heads are killed and wiped. It must have every post, and a snapshot. |
| `retention_in_a_split` | Both sides of a split lengthen retentions that have run out, among failovers. Nothing that the split held back may go. Then a `forever` topic is given an age that another has. |
| `overrule_empty_disks` | A lane loses all three disks, and is overruled. The other lanes must lose nothing, and a restore must give all that had been backed up. |
| `overrule_old_disks` | The same, but the epoch lane's disks go back to before retention was turned off. A lane is overruled only if it waits. |
| `many_writers` | 80,000 named writers come and go among failovers, and each number must be in the log as its outcome says. Then, with no fault, no append may wait 0.4 s. |
| `late_retries` | With a window of 8 s, keys of every age are repeated in every region and with two tokens, among failovers, a split and a power cut, and again after a restore. Each has one entry at most, and between the faults every timely repeat must succeed. |
| `rival_counts` | Three regions in a split give two topics three counts each. Guarded counters, atomic entries and groups run on them through the heal. One group runs in two regions, another is created in both and must settle on a home, and some members use HTTP. A follower looks up the topic of each entry, and each key is read by name. |
| `missing_nodes` | A region of seven loses its controller's majority, and goes on by `admin exclude`, and after a power cut by `exclude_after`. Then a lane's head is drained and forgotten, and its other two replicas are wiped. |
| `lost_regions` | A region is rolled back in a split, made anew under its name, and retired. Another is retired while frozen, and must refuse appends even after a restart in a split. |
| `retirement` | A running region is retired while its clients post. In a split that must be refused. At the heal, with a backlog and dying heads, it must lose nothing. |
| `bucket_repairs` | Nodes keep 4 MiB. The bucket goes away, is emptied beside trims in both regions, and then loses the same records in both. That loss is accepted, and readers must be told, after a restore too. |

With `SENNIT_LOG=info,sennit_protocol=debug,sennit_storage=debug` the nodes log their rare branches. So we saw that one
`catch_up` packed 11,668 bundles and began 36,562 pages inside one, and one `overload` had heads ask for less 553 times.

## The promises

| Promise | Check | Not checked |
|---|---|---|
| 1 What is acknowledged or delivered survives the loss of all replicas but one, and of every process | `nothing_is_lost`, `nothing_is_altered` | That it was *synced*: a killed process keeps its page cache. |
| 1 It is on at least two replicas | `one_replica_acknowledges_nothing` | That it is on *every* live replica, except as wiping two of three shows it. |
| 2 One order, tailing or replaying, through failovers; nothing is inserted behind a reader | `readers_agree` | |
| 2 Acknowledged before another began, it precedes it | `time_is_respected` | |
| 2 Pipelined appends keep their order | `pipelines_keep_order` | |
| 3 Atomic in every region, without a cycle, and delivered once | `readers_agree` (every reader fits one total order), `regions_agree_on_each_origin`, `nothing_is_doubled` | |
| 4 Causal across shards, sessions and third regions | `causes_come_first`, `contexts_are_honoured` | An acknowledgement that has reached the client, but was not awaited. |
| 5 A read to the end is fresh | `ends_are_fresh`, `tails_start_at_the_end` | |
| 5 A deposed replica gives no old end | The same while a head is paused and woken; `one_replica_acknowledges_nothing`; the scenario `isolation` | |
| 6 A retry never duplicates | `nothing_is_doubled`, `nothing_is_altered` | |
| 6 Acknowledged, refused and unknown are never confused | `refused_means_absent`, `clients_meet_no_surprise` | |
| 6 A key stands for one entry, and is never refused | `repeat_keys`, `a_key_outlasts_a_flood_and_stands_for_one_entry` | Ten minutes at 10,000 keys a second. |
| 6 A late retry is too old | `a_key_beyond_the_window_is_too_old`, `retries_append_once` | The windows of writers and receipts. An undated key, which is [appended again](../docs/PROMISES.md#retries) that late. |
| 7 A dead client's appends end within 2 s, and block nobody | `dead_clients_appends_finish`, `dead_clients_block_nobody` | |
| 7 A fenced writer changes nothing | `fences_hold`, `a_second_writer_fences_the_first` | |
| 8 A region appends, reads and fails over alone | `split_regions_go_on` (1 s), `split_regions_fail_over` (3 s), `appends_cross_no_link` | A power cut in a split, and its wait of 1.5 s. HTTP during a failover. That a group's move waits for a link unless it is forced. |
| 8 Entries flow along any path | `entries_go_round_a_cut` (3 s) | Entries from the last 3 s of a cut. |
| 9 Entries flow within 1 s of a heal | `entries_flow_after_a_heal` | |
| 9 A backlog of 30 million is readable in 5 s | `backlogs_drain`, for some thousands | That size. |
| 10 An entry is kept until retention covers it, whatever was replaced | `replays_are_whole`, `nothing_is_lost`, in `moves`, `retention` and `settings` | `retain_bytes` under load, except in `new_region`. |
| 10 A reader is told when history is gone, and only then | `replays_are_whole`, `a_trimmed_bookmark_is_an_error` | |
| 10 A trim takes what its bookmark has passed, on its shards and in its region, and nothing else | `trims_take_what_they_cover` | Trims that are mistakes. That a trim lasts, except at the end of the run. |
| 10 A topic that is kept for ever outlasts the cluster's retention | The checks of `applications_retained`; `books_are_whole` and `answers_are_as_promised`, in the drills | That a topic's entries go when its age has passed. |
| 11 A guard holds, and a conflict names the entry in the way | `guards_hold`, `refused_means_absent`, `a_guard_from_before_the_lanes_memory_never_passes` | Guards without the tag, with a key, or by HTTP and the command line. |
| 12 Rival topics become one, of the larger count, with every entry | `topics_are_one`, and the checks of `rival_counts` | |
| 13 A read from a stamp or of the last N starts exactly | `starts_are_exact`, `replays_are_whole` | Another region's stamp, a time, several shards, and split or joined bookmarks. |
| 14 Each entry is in exactly one commit, in order, and a replaced member commits nothing | `groups_process_once` | Commits without a result. Groups by the command line. |
| 14 A group resumes in any region with nothing skipped | `groups_process_once`, `shared_groups_skip_nothing` | |
| 14 A group works in one region at a time, and by default gets no entry before its causes | `causal_groups_keep_order` | A forced move, a retired home, and the repeats that `status` names. |
| 14 A live member takes over within 5 s | `members_take_over` | |
| 15 A snapshot is whole or absent, and the newest is found | `snapshots_are_whole` | That retention never takes it: the newest is always younger than 40 s. |
| 15 The newest covers all that was trimmed behind any | `updates_are_checked`, `clients_meet_no_surprise` (replicas restore all the time, while two regions trim) | |
| 16 An update is decided on every earlier entry of its key, and appended once or never | `updates_are_checked` | Several keys. Replicas that are killed. |
| 17 No append waits for the bucket, and old entries replay from it | Every check, in `bucket` | An S3 server. The time of an append while the bucket is away. That anything was evicted, or read back before it was. |
| 17 What the bucket loses is uploaded again, after `admin mark-bucket` if it was emptied | `nothing_is_lost`, `restores_are_consistent`, in `bucket_losses`; `books_are_whole`, in `bucket_repairs` | Damaged objects. A bucket that one node cannot see. `restore --accept-loss`. |
| 17 A restore is causally consistent, and complete if there was no upload lag | `restores_are_consistent`, `applications_outlast_a_restore` | Plain trims after a restore. Completeness under load. |

Promise 8 has no figures for a split, so those limits are the audit's own, each shorter than its split. Times are as a Python client
saw them. A missed limit fails the audit, and is printed with the machine's load. Over HTTP, a small page that came full is [a wait of its own](bug-306-the-audit-timed-many-http-reads-as-one.md).

## What else the documents say

| Claim | Check |
|---|---|
| Commands, flags, JSON fields and exit codes 0 to 3 of `append`, `read`, `tail`, `status`, `fault`, `bench` and `check`; how the cluster is found | `interface.py`, and every use under load |
| Acknowledgements print in input order; HTTP's statuses and `outcome` agree | `clients_meet_no_surprise` |
| A bookmark or `Last-Event-ID` resumes in any region, with nothing skipped or repeated | `readers_agree` |
| A context from another region is honoured, or fails clearly | `contexts_are_honoured`, `a_split_shows_in_status_and_holds_back_contexts` |
| A repeated key gets the first stamp, and with another body an error | `nothing_is_altered`, `repeat_keys` |
| `was_committed` and `next_number` are true | `fences_hold` |
| Nodes are replaced and disks repaired with no operator | `status` must be healthy within a minute of each fault |
| `status` shows lag and its cause, and exits with 1 when unhealthy | `interface.py` |
| Bad shards, sizes, contexts, bookmarks, configs and frames get errors and change nothing; 1 MiB on 16 shards works | `interface.py` |
| Ctrl-C stops `dev`, and it resumes; a trimmed bookmark is an error; `/healthz`, `/readyz` and `/metrics` answer | `interface.py` |
| A stranger gets nothing; only TLS 1.3; grants hold; tokens share no key or writer; a revoked one is put out | `security.py` |
| A rolling restart, a drain, an exclusion, a replaced machine, and a slow or full disk lose nothing; an overload costs only time | The scenarios |

These are claimed too, and **not audited**.

| Subject | Claims |
|---|---|
| Speed | Throughput, latency and idle cost. A slow lane holds up no other, and a stuck reader costs nothing. A catch-up spares local commits. |
| Links | A full link does not fill with repeats (we see only how long backlogs take). A relay is left once the origin answers. Links that lose packets. |
| Placement | An overloaded node does not seem to have failed. A slow or full node loses its lanes within a second. The range map stays small. |
| Disks | A region of full disks refuses appends, serves reads and resumes by itself. How much compaction saves. Read errors, and records that are damaged everywhere. Retention by size or during a split keeps what is unshipped, and room for the others. |
| Tokens | Each keeps its newest 1,024 writers through another's flood. The limit on names. Peers' certificates. |
| Setting up | A new region gets its peers' settings, and `status` reports files that differ. A node has no fault controls. Clients check a node's name and authority. A faulty tokens file changes nothing, and a revoked token's appends are left unknown. |
| Crowds | No request aborts a node, and whatever can delete needs the grant to trim. The limits on strangers, clients and HTTP readers, and their fair shares. The failing answers of `/healthz` and `/readyz`. |
| Control | Lanes go on with the epoch lane stopped. Two histories in one region, and bookmarks from a lost one. |
| Scale | The longest stall when a machine fails at peak. That a large backlog drains at the speed of the hardware. Other `replicas` or `min_replicas`. Hot spots, and thousands of clients. Entries of over 100 kB under faults. |
| Upkeep | Deleting surplus copies, half-written snapshots and trimmed objects. The limit of 256 changes to a replica set. Eviction and refusals while a bucket is down. New keys that wait for a fetch, and jumps of a clock. |
| Memory of the past | A topic outlasts explicit trims. `max_keys`, and a token's share of it. What a restore forgets or refuses. A region that joins later gets what is left. A group behind retention is told. The background scrub. |
| The rest | The other recipes in OPERATIONS.md. The values of cross-links. Other than three regions. The Rust SDK, except through its three wrappers. |
