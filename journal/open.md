# What is open

Every known bug, miss and doubt, a line each. A line goes when it is fixed, or shown to be nothing. [bugs.md](bugs.md) also has what was fixed.
[The known issues](../docs/KNOWN_ISSUES.md) give the bugs in a user's words.

## Since 0.6.0

No open bug is known to give a wrong answer. But the lines below on offsets, gaps, `oldest` and homes have corners where one is still possible. BUG-3098 is closed as a limit, and BUG-3902 as the client's, though the claim that Kafka reorders more did not hold when it was checked.

These are what the fixes leave:

- **Offsets** ([600](600-numberings-of-offsets.md)). Topics and regions from before format 8 keep their offsets, which begin at 0 in every region until their next overrule or restore, so another region's offset is not refused there.
  Putting all of a region's disks back to snapshots begins no new numbering. Two restores from one backup are kept apart only by the clock.
- **Kafka's groups** ([605](605-refusing-a-kafka-group-its-place.md)). `group move` to the region that already has a group does not reserve it. No test has a slow move of a Kafka group, or lost commits in two regions.
- **Gaps after an overrule** ([616](616-gaps-after-an-overrule.md)). If another lane cannot say what it shared, a topic that the epoch lane has lost too gets no gap. `status` does not say that an overrule is waiting for the epoch lane. A loss by `admin exclude` alone leaves no gap.
- **`oldest`** ([621](621-oldest-fails-rather-than-leave-a-hole.md)) can fail in an added or restored region until its own retention passes the holes. It checks tombstones for each shard alone, and a reader that resumes from its bookmark does not check.
- That two full regions cannot wait for each other's retention is from reading, for disks of like sizes ([620](620-retention-takes-only-a-prefix.md)).
- An object that the bucket cannot read, and that no disk has, stops its stream's scrub until an operator deletes it (BUG-4080). No test deletes one so.
- **A state machine's home** ([630](630-a-state-machine-declares-its-regions.md#limits)) cannot be handed over while its replicas run, and is not in the mixed seeds. Replicas that make different kinds of declaration are not detected.
- A region that is added after a raise may choose other primaries for the oldest atomic entries of a lax or rival topic ([610](610-one-copy-of-an-atomic-entry-is-primary.md)).
- A lone survivor cannot look up topics for a new client.
- The controller still lowers `min_replicas` to the size of a smaller region. Only the simulator reaches that (BUG-4120).
- A lost region's change of retention can outlive its earlier change of configs, and the seeds of lifetimes now allow that (BUG-4140).
- `test_a_backlog_wider_than_the_brokers_memory…` waits for a passing peak, and has missed it on 0.6.0 and since. It is not traced.
- After an overrule of the epoch lane, which loses no commit, Kafka partitions with no commit are refused too ([649](649-breaking-the-fixes-of-offsets-and-groups.md)).
- From reading: in a second region, Streams reckons a new instance to lag by 2^39, and so moves stateful tasks late. Its admin client lacks the group's `client.id`, so it can be refused the commits after a move.
- On a lone survivor, `admin exclude` exits with 1 after 30 s, though it took effect. A trim of `_home.TOPIC` stops new replicas' updates until it is deleted ([648](648-testing-the-native-fixes.md)).
- From reading: a restore that accepts a loss does not raise the stream's `newest_entry` for the lost records (`Copier::skip`). Retention judges trims by that field.
- If `retain_bytes` keeps less than `upload_after` of the log, a backup can have no consistent point though its busy lanes are uploaded, since the epoch lane waits for its period.
- **No independent test has run the fixes of BUG-4145, 4146, 4150, 4151 and 4180 to 4186.** The planted bugs of 4040, 4100 to 4105, 4121, 4122 and 4150 have not been run, or only by their authors.
- **The audit's `kafka_clients` has no verdict on this code.** Its one run, on starved cores, ended with groups 39,000 to 64,000 records behind. A skip was not ruled out, so run it on a quiet machine. Most of `testing/reproductions/list.txt` has not run since the rigs changed.
- `.ci/run` needs about five hours of CPU, so it takes hours on two cores.
- Which failure gave one Kafka producer no offset is unknown (BUG-4570). A batch that is trimmed before it is answered still has none.
- **Overrules** (760). A gap waits only for its own origin's earlier entries, and a record that every disk has lost waits for none (BUG-4505). BUG-4509's inquiry does not hear a node that is down, or that takes over 0.2 s.
  The seeds that lose entries have no topics, groups, keys or named writers, and overrule only one region. The checker of histories judges only those that lose nothing.
- A bookmark whose anchor is on another region's unknown lane times out, and is never refused (BUG-4504). `remains` can leave out entries that a late lane still has, if they had expired in the source region.
- **No independent test has run the fixes of BUG-4320 and 4500 to 4509.**

### The fast path

- **3 million a second hold for minutes on a quiet host, at 210,000 to 221,000 a core and a p99 near 20 ms, against 250,000 and 12** (773). With TLS it is 200,000 and 27 or more. `main`, `light`, `trickle`, `many-nodes`, `guards` and `spikes` miss too, most of them narrowly.
- **Falling behind feeds itself,** through checkpoints, sums of late pages and striping. The ten-minute run was up to 9 s behind for 70 s on a busy host, with two failovers. After two cores were taken for 5 s, p99 stayed at 37 to 61 ms.
- **On ext4 with compaction, append p99 is 63 ms at 224,000 a second and 313 at 461,000, against 15.** The disk's own bandwidth varied threefold, and the cause is untraced. Compaction takes 3 to 5 cores there.
- **Kafka's port took 120,000 a core in one run, where 0.5.0 took 150,000.** That may be a regression. It is 1.5 times Kafka's, against 2. `crowd` and `bulky` have not run through it.
- A record of 48 KiB or more can still keep a far larger message in memory (BUG-4520). That fix's copy has not been timed in a catch-up. `polls` still misses, with an append p99 of 12 to 15 ms, and `narrow` has not been timed since 770.
- **On a disk that is too slow for all regions' entries, appends wait behind copies.** The design of [660](660-the-real-disk.md) was tried, and lost (702).
- Sends with no copy serve no client, no TLS link and no head's own records (700).
- Packs, objects and bundles are sent uncompressed, and chunks under 400 bytes are not compressed. LZ4 takes the head's engine 420 ns for a JSON entry of 200 bytes (710). No test shows the LZ4 between regions by itself.
- Reno has not run. A path under 1 ms whose connections are capped above 128 MB/s gets one connection's worth ([650](650-sockets-on-short-paths.md)).
- Writing in place has not been timed on NVMe, nor in the main job on a real disk with records of 64 KiB or more ([656](656-writing-the-log-in-place.md)).
- A read's own pages get no derived sums, and pin whole records while their reader stalls. No test moves a striped connection between threads ([653](653-pages-as-slices.md), [654](654-heavy-readers-move.md)).

### Fleets

- **BUG-384 stands.** A second surcharge on floods of reads halved the harm, took three fifths of honest pollers' answers, and was removed (782). A quota does not stop it, since its answers are small.
- **Not built:** round robin by cost in the inbox and at heads, so `lag_ms` and `Crowded` still go to every client of a node; and one request for all of a node's lanes. The striper and the readers' turns keep token buckets of their own (781).
- **Quotas** were measured once, in a debug build on one node. The simulator has none. A group's heartbeats wait behind their own token's flood (780).
- BUG-4532's fix has run only in the simulator. Kafka's turns are back, and why they once caused BUG-3802 was traced only by reading (781).
- **Overload:** `overload` took 74 and 80% of its peak, against 85%. It speeds up once the offer ends, so the generator is the first suspect. Three times the capacity has run only in the simulator and on starved nodes. The 30 ms at which atomic windows are cut was chosen on one script, which collapses at 100 ms (720).
- `crowd`'s p99 rose by 7 to 14 ms with 720 to 722. Narrowing the hold (737) gained nothing, so the cause is unknown. With one lane for each node it is 12 to 15 ms.
- A tail's SDK still visits every cursor, and updates are budgeted by a constant (736).
- **An agreement costs the engines 4 to 8% less, where the aim was half** (716). Its profile is flat, so it needs fewer commits. Timing in receipts adds about 2 ms to a client that makes only atomic appends (715).
- With 6,000 clients an entry costs a third more than with 600, and 10,000 have not run, since the generator runs out of files. A checkpoint's pause with busy tables is untimed (717).
- Two overloaded runs were killed, probably for the generator's memory ([640](640-mending-the-benchmark.md)). That has not recurred.

### Weights and catching up

- **`catch-up` has stalled for 0.5 to 0.9 s with 16 lanes since nodes got weights, and that regression is not fixed.** Two quiet runs since had 116 and 324 ms. Probably admission speeds up at the end, past what the hottest reader can take (800).
- **One reader stopped for 3 s in a catch-up, once,** in a run with experimental windows (BUG-4552). It is not traced.
- **30 million take 5.3 to 6.1 s, against 5,** and the slowest run was on the newest code. The limits are the first second, each node's one bulk thread, and tmpfs (800). A second bulk thread is in that entry's apparatus, untimed.
- `catch-up-long` took 3.1 s, against 2.5, with a stall of 766 ms, before BUG-4551's fix. Over a round trip of 1.5 s, the first entry comes after 3.5 round trips. `hot-shard` misses only in its first second.
- **3 million did not hold on 81 shared VMs** (790). Their hosts withheld 0.6 of four cores on average, and the bare control was seconds late too, so the runs cannot show whether this code is worse than the prototype that held it.
  2 million held for five minutes, with p99s of 367 ms and 4.3 s. Every target of latency was missed, but for local delivery in a heal. Those runs had two lanes a node and a change to links that was then reverted, and lacked 791's last rule.
- The hottest shard's reader stays behind once it lags (BUG-4541). 31 million took 13 s to heal there: the two hottest streams each cross one pair, one of them paced at about 55 MB/s.
- **Weights do not rest** on hosts whose noise moves: 243 moves in five minutes. In a simulated region with no room, one case has had a remote p99 of 9.1 s since 791, and had 1.1 before.
- Ejection for long round trips and slow links stays, since ten fault tests fail without it. A weak node is tried again every 5 to 40 minutes, which can cost seconds of lag.

### Lanes that split

- A count's answer names no fence, so `offset_of_run` relies on a split's routes arriving before the receipt. That holds on one connection, by reading (BUG-4660).
- Growth splits the largest lane, and not the busiest, so it cannot isolate a hot shard. Undated keys and writers' names stay on the founding lanes. Reads to the end, counts and trims need the parent to serve (670, 680).
- A lane that is placed but not yet split into, and loses every disk, waits for an overrule though it never had an entry. The seeds leave it one disk.
- A node that alone committed a split before an overrule of the epoch lane may tell clients of it. The arm of `Pass::take_answers` that BUG-4445 added has no test.
- **A grown cluster's peak was 8 and 11% below a founded one's,** and its CPU for an entry 12% higher (two pairs, 3 lanes grown to 6). It is untraced. One suspect is that a tail of all a parent's present shards asks for `Selection::Only`.
- What BUG-3787 leaves: if a living region never had the lost records, readers wait.
- On real processes, the independent check of splits (745) had no power cuts, S3, new region or weights. **Its six timed checks were late, on starved cores.**

### The bucket and full disks

- **Not built:** a topic's retention in bytes. Deleted topics keep memory, and thousands of retentions take an idle core.
- **Erasure is new** (830). Each purge rewrites every file of every node, and a later order begins it again. It has not been timed on a large disk or under load. Objects before an accepted loss wait for retention.
  An atomic entry's other shards are named only if the entries can still be read. Python and HTTP have no call for it.
  **From reading, an erased atomic entry could be sent again, empty, after two overrules.** The command can name a deleted topic's shards as keeping entries, though that topic is erased too. 850 lists what no independent test has judged.
- Dead entries under half of an object stay, and superseded objects that were copied to a new bucket are never deleted.
- A Kafka commit still waits up to 10 s for a lane that is down, and a new coordinator waits for the bucket if the groups' log is evicted. No test has a provisional commit meet a failover, an overrule, a restore or a filtered consumer (821).
- A Kafka replay of many partitions downloads 2.1 to 2.2 times what it consumes, against 2 (690). One of 1,024 partitions downloaded 4.1 times. Replays were timed only in debug builds. The choice of queue for the bucket's reads has no test.
- A rewritten object that is lost before a manifest names it stops uploads until `mark-bucket`, though the objects that it replaces are still there. BUG-4670's fix only makes `status` show a lag in that window.
- A search for an offset can still ask the bucket for what the disks have. BUG-3972 remains for a bucket that refuses only writes. Kafka's search by time reads from the first record without a bucket, in older topics, after a restore, and after one timestamp far in the future.
- **Rewriting objects is new, and a seed has already found a loss in it** (BUG-4486). An object that overlaps a repair keeps its dead entries, unless they are erased.
- The seeds of `lifetimes` judge O3 and O18, and O1 only in part.
- BUG-3853 stays, since obeying a deletion ahead of its backlog would break K7. The eighth that bounds a small region's effect on shares is a judgment (740).

### HTTP, Java, Go and Kafka's tools

- **There is no index by key.** `latest` scans back on the engine's thread, and fails after 512 MiB. After a lull it can read much of the burst before it (811).
- A page that ends by its size is not marked as the end, so its cursor joins the subscription up to 2 s late (812). 5,000 quiet followers cost 15% of a core, and thousands that stop reading delay their token's other streams by a minute. Their memory was measured without TLS.
- The command line's `append` takes one key. No test moves a loaded connection between HTTP's threads.
- **A thin client's batch spends an idempotency key on each lane,** and a token has 13,000 a second. Many small clients of one token, or many lanes, will meet that (840).
- A frozen node holds a thin client's reader for 15 s. The clients have 1,300 and 1,700 lines, against 1,000. A lone append from Java has a p99 of 6 ms.
- A filtered read refuses 0.6.0's Kafka records too, since the SDK's `RichEntry` has the same stored form. An atomic append that 0.6.0 decided and this release finishes has only a unit test (BUG-4640).
- **Seven tests of Kafka's clients' own suites fail for no excused reason:** franz-go's two with records over 1 MiB, kafka-python's `DescribeQuorum`, librdkafka's 0052, and kafka-go's three on SCRAM and quotas. The suites and frameworks are not in CI.
- `LogAppendTime` acknowledgements give no time, and `retention.bytes` takes only -1. A Kafka client sits out its last `throttle_time_ms` after its quota is lifted.

### Not begun

- Topics that stay in their region.

### Tests

- The planted bugs 810, 811, 3744, 4520, 4540, 4551, 4341, 4343, 4380, 4400, 4410 to 4412 and 4435 to 4439 have not run, so some new tests were never seen to fail. Nor have the 109 that moved, and 18 bugs have only seeds (750).
- Scenes follow the default, so those that had 16 lanes now have one for each node, with the same targets. The test of growth has five nodes a region on a machine of under 24 cores.
- The workload `recipes` failed once because a read was told, truly, that its region's folders were empty. It now accepts that, only while a recipe has made it so.
- **Nine nightly reproductions did not end as listed, on an overloaded machine** (860). BUG-3634's showed orders invoiced twice, once, and BUG-3587's showed on both rigs. Neither is traced. Both then failed with a wheel that was older than the server, and passed once with a matching one, on cores of their own. About 90 of the 300 cases have not run on the shared rigs.
- **`s3_lets_a_split_outlast_the_disks` timed out in CI again,** at a load average of 150. Its logs show steady progress, with stalls of 2 to 8 s for room on the disks. It took 41 s in all with fewer neighbours, so CI now gives it fewer. Nobody has compared its time with 0.6.0's.
- **Two tests were replaced after they failed in CI.** BUG-4532's fix made a cut window regrow in about 30 round trips, where its test demanded 15; the test now bounds the slower pace on both sides. That cautious step never ends.
  The test of `max.message.bytes` found BUG-4681. It had demanded that every broker obey at once, and now allows 5 s. Only producers make a broker look configs up again, so a consumer's codec can stay old.
- The overload seeds compare counts of moves, and not lane by lane. The test of turns no longer bounds the first step. `nor_is_one_that_was_set_aside…` was never seen to fail, though 791 says that each script was.
- `python/tests`, `testing/kafka` and `testing/stored` have their own `Cluster`. `deploy/package` has not run with release builds. The audit, its drills and the reproductions run with 16 lanes, and not the default.
- These warnings in the manual describe a default that can surprise: an entry without its tag is invisible to guards, raw guards in two regions both pass, a read by key gives other keys' entries, a commit by hand covers a failed entry, and a deleted group begins again.

## From 0.5.0 to 0.6.0

Journal [530](530-the-first-fixes-after-0.5.0.md), [531](531-the-second-fixes-after-0.5.0.md), [533](533-the-third-fixes-after-0.5.0.md) and [535](535-the-last-fixes-of-0.6.0.md) say what was tested.

1. **Outages:** BUG-3741, 3853, 3201, 3306, 3346, 3158, 3633, 3588, 3006, 3724, 3816, 3923 to 3925, 3971, 340 and 361. **BUG-3924 and 3925 are regressions, and 3201 is the price of the fix of 3057.** BUG-384 and 386 are untouched.
2. **A restore refuses some bookmarks from inside its point** (BUG-334). The manual calls that a limit.
3. **Tests that were loosened, or that fail by chance,** are as [below](#not-checked). The planted bugs have not all been run since 0.4.0.

The seeds of lifetimes and of damage do not find BUG-3091 or 3098 with their fixes taken out (journal 548). No sweep floods all three ports at once ([550](550-every-request-at-its-largest.md#what-it-leaves)).

Not checked:

- Under `SENNIT_SIM_SALT=1732`, the hovering member and `a_backlog_takes_half_of_a_slow_disk` missed their limits.
- **Journal 535 has [leads that nobody has followed](535-the-last-fixes-of-0.6.0.md#independent-tests-of-the-fixes),** of which the worst is Kafka groups that stall for minutes under repeated faults.
- **Two tests of processes failed at a load of 130 to 220, and are not fixed.** In the tour, twice, `status` found nodes silent just after `dev` was healthy. In `s3_lets_a_split_outlast_the_disks`, the catch-up timed out.
- The test of BUG-3943 was never seen to fail, and most planted bugs of BUG-3743, 3851, 3861 and 3930 have not run. No test has overruled a lane under Kafka's clients in several regions. `deploy/install` has run only with a stand-in for ssh.
- BUG-3802's script for moved connections has not run on busy cores since Kafka's turns were undone.
- **No independent test has run the fixes of BUG-3930 and 3980.** The [last check of the promises](536-the-last-check-of-0.6.0.md) was not on a quiet machine, and judged half of them.
- Seed 97000076 fails, since the test wipes a lane's whole first replica set.
- Seeds 96000058 and 96000091 of `lifetimes` fail, since the test's own probe makes another region the owner of a writer's name.
- **`replays_take_what_appends_leave_of_a_link` is near its limit, and any change of timing can fail it.** It and two other scripts are late under some salts (journal 576).
- In `test_history.py`, DeleteRecords once timed out on overloaded cores. BUG-3082's script fails under load, and one of five set-ups of BUG-3746's found no node up. None is traced.
- Seed 95004572, in which a disk stays full, is not traced. Nor are heals of 1.1 to 1.8 s on busy cores. Refused appends may count towards `retain_bytes`.
- No independent test has run the fixes of BUG-3702, 3703, 3723, 3740, 3746, 3801 or 3850, or the last ones of 3600, 3601, 3742, 3802 and 3815. The tests of 3762, 3785 and the last parts of 3600, 3601, 3700, 3780 and 3802 were never seen to fail. Nor were those of parts of 3094, 3138, 3520 and 3544.
- Nor has any run the earlier follow-ups of BUG-3053, 3098, 3151, 3155, 3616, 3620 and 3635, or any of 2780, 3349, 3154, 3302, 3501, 3541, 3542, 3544, 3546, 3603, 3610, 3613 and 3614. The tests of 2780, 3306, 3613 and 3614, and the second ones of 3155 and 3635, were never seen to fail.
- Not traced: at a round trip of 1.5 s, a backlog of 22 MB took 18 s to cross, and once over 38. Twelve starved nodes got no links between regions in 60 s. A new region whose nodes were killed as it copied had not caught up in 100 s.
- No independent test has run the last fixes of BUG-3028, 3075, 3079, 3091, 3410 and 3411. Those of 3024, 3025, 3059, 3063, 3077, 3081 to 3084, 3093, 3096, 3115, 3136, 3347 and 3348 were only read, or had only their own scripts.
- The tests of the first fixes of groups and restores failed with twenty planted bugs at once, and not one by one. Those of BUG-2605, 3004, 3031, 3044, 3114, 3136, 3142, 3341, 3342, 3344 and 3345 were never seen to fail.
- Several folders of `testing/reproductions` have near copies of one rig.
- After `found --yes`, a region waits for a silent one that is listed before it, where 0.5.0 served topics.

These gaps in the fixes have no test:

- A caller that is not idempotent, gives up within 3 s, and whose hang-up is lost, can still have its append land late (BUG-3053). Five abandoned HTTP entries once did.
- Producers learn of a raise only at their next refresh.
- A record before one that retention by size erased may have no Kafka offset (BUG-3074).
- BUG-3324's fix knows Streams only by the names that it gives its consumers and topics.
- The search for a time has not been timed on a bucket. Past hundreds of lost records it may time out (BUG-3850).
- A new region takes a third region's trim that drops admissions and no entry (T10). It does not fetch what a living origin's retention dropped from a third region that keeps it.
- In a long heal, a shorter retention applies before the entries that preceded it have come (BUG-3790). A kill just before an upgrade may hide the warning about old backups.
- Seen once each: an HTTP member got 503 for 3 s after its token was restored. An entry at the size limit got 413 when it was imported again.
- A hard-linked context is not shared, and a replaced one loses its owner. `admin found` can say that it waits for a region which is retired.
- A restarted node may hide that a remote stream is wholly trimmed.
- Simulated clients open no tunnels.
- After a stall of 13 s, librdkafka's members took 12 s to rejoin, where 0.5.0 took 5.
- On 0.5.0, one idempotent Java producer with `delivery.timeout.ms=4000` had a record out of order, and an audit ended with two Kafka groups 60,000 records short. That was probably BUG-2780, but a skip was not ruled out.

## What 0.5.0 leaves undone

| Part | Left |
|---|---|
| Losses and wrong answers | The independent attempts to break the fixes ([260](260-breaking-the-fixes-of-disks-buckets-and-retirement.md), [261](261-an-applications-author-reviews-the-fixes.md), [262](262-an-independent-check-of-groups.md)) were only a reading for BUG-332, 334, 493, 631, 682, 1595, 1603 and 1607. The fixes that they led to (BUG-1820 to 1886) have had none. **Kafka's idempotent producers need another look first:** audits and reviews have found two losses and two duplicates there (BUG-2601, 2606, 2660, 2710). |
| Formats | No test raises the peer version alone. |
| Layout | `NodeContext` has 12 fields only because three of them are groups. The pure part of groups is still in `client/src/machine`. |
| Data path | [Most targets](#missed-targets). Most of the cost is paid for each record on nine nodes, and cutting it needs a new stored format ([495](495-the-cost-that-does-not-follow-the-bytes.md)). One request for all lanes and fair queues by shard ([493](493-the-cost-of-the-sdk-and-the-generator.md)), and one thread for copies ([500](500-what-a-byte-meets.md)), are not built. The idle mode stays, since deleting it raised idle CPU by half. |
| Links and placement | `kill-at-peak`. A drain on busy links is at the edge of its 50 ms, and rebuilding a dead node can probably still delay remote entries. Frames have no priorities, by decision. |
| Shipping | The catch-up targets, BUG-1121 and 1122, and the regression BUG-2042. The ring of copies runs only one way. |
| Readers | BUG-384, and the targets for 5,000 polls and for narrow tails. Pages are still found on the engine, which is an eighth of a poll's cost ([510](510-what-a-poll-costs.md)). New tails read every stream before they join. |
| Kafka | CPU with large batches, one partition, one waiting producer and replays. A commit of 500 partitions costs 50 times Kafka's CPU ([486](486-finding-an-offset-in-a-few-counts.md)). p99 at light loads. No long run, in which compaction would count ([400](400-a-kafka-replay-in-large-pages.md), [401](401-a-producer-at-its-limit-does-not-make-a-node-batch.md)). |
| Groups and topics | Large HTTP reads, updates from Python's threads, and forming a group of 256 processes ([411](411-the-speed-of-http-and-groups.md)) |
| Operations | Turning TLS on or off cannot roll. A lane that is short of `min_replicas` still waits for a large state (BUG-361). |
| Separate machines | [They hold 2 million a second, and not 3](470-the-full-load-on-separate-machines.md). The hot spot, the catch-up and scaling to 24 servers are missed. No node has returned from a power loss there. |
| The manual | It has about 38,000 words, and the aim was 35,000. |
| Planted bugs | All of them apply. Of 123 that were moved to follow their code, 14 have run since. Twelve were caught. The other two, 104 and 1254, have stricter tests now, which catch them. |

These are built and not in use. Each commit is in the history, and its changes are not in the tree.

| Commit | What it has | Why not |
|---|---|---|
| 53dc976a, cf7d85ce | Ticks on the turn; a larger least window for atomic appends | The first fails four scripts, and the second is unmeasured. |
| eb91b844, 66d79379 | Pausing a token that floods a node, or charging it more (BUG-384) | They gained nothing, and the second could slow honest readers. |
| 1b44c1b0 | A pacer that subtracts the foreground | It fails four scripts. |
| d1c8944e, c597fd44, a0e2af35 | Drafts of 4 MiB; holding finished records; prefetching at the head | They gained nothing, or were not timed ([663](663-larger-drafts-and-prefetching-at-the-head.md)). |
| 2e3ae2d1 | Records aligned in frames | It gains nothing while sends copy ([657](657-spare-segments-and-aligned-frames.md)). |
| 289632e5, 78c06ecf | Background threads that give way; no relay among equal heads | The first gains too little, and the second costs CPU ([652](652-background-threads-give-way.md), [651](651-the-relay-stays.md)). |
| 7a1006cc | A Kafka broker that gathers its own runs | It gained nothing at a light load, and was not timed at others. |

A redesign must keep these:

- A head whose disk hangs in a large checkpoint blames itself (BUG-1620).
- Each node has one process: see `node/src/shared/processes.rs` (BUG-1611).
- A record's `OutlineSum` lets start-up salvage it with its totals (BUG-1820).
- A group's lease rests on its head's monotonic clock ([230](230-a-group-works-in-one-region.md)).
- Scripts must pass under any `SENNIT_SIM_SALT`. Each of the first four salts found a lucky script or a real stall, so more remain. The rewritten code has had few other salts. The scripts of BUG-395, 1020, 1551, 2040 and 2042, of a drain, of full links and of starved cores are so near their limits that any change of timing can flip them.
- `Record`'s encoding is stored in buckets ([264](264-threads-are-chosen-at-start-up.md#a-mistake)).

## Bugs

Some are fixed in part. Each one's file says what is left, and which test shows it.

<!-- generated: open bugs -->

| Bug | Severity | Title |
|---|---|---|
| [303](bug-303-the-widening-tests-relay-stopped-with-its-thread.md) | test | The widening tests' relay stopped whenever the test's thread was busy |
| [305](bug-305-tests-shared-addresses-by-chance.md) | test | Tests shared addresses and ports by chance |
| [307](bug-307-checks-were-loosened-after-failures.md) | test | Checks were loosened after they failed |
| [340](bug-340-uploads-stalled-for-good.md) | medium | Uploads stalled for good after a late new bucket, or a full one |
| [361](bug-361-a-full-lane-state-stalls-the-region.md) | high | A region that had seen many writers failed over again and again |
| [366](bug-366-a-small-full-disk-never-resumes.md) | high | A small disk that had filled never resumed after a trim |
| [384](bug-384-small-requests-take-unbounded-time.md) | high | Small requests took unbounded time |
| [386](bug-386-each-trim-logged-every-shard.md) | medium | One token's million shards halved everybody's retention |
| [483](bug-483-a-full-disk-cannot-hear-from-a-region.md) | medium | A trim behind a snapshot cannot free a full disk if there is another region |
| [1121](bug-1121-thirty-million-entries-took-13-s.md) | medium | A backlog of 30 million took 13 s to read |
| [1122](bug-1122-a-heal-on-a-link-of-4-mbit-took-2-s.md) | low | On a link of 4 Mbit/s, entries flowed 2 s after a heal |
| [2042](bug-2042-background-work-overshoots-at-its-start.md) | low | Only its window holds background work back as it starts |
| [3006](bug-3006-a-raise-broke-appends-to-many-keys.md) | medium | A raise broke atomic appends to many keys |
| [3158](bug-3158-a-lane-waits-for-a-record-that-every-replica-has-damaged.md) | low | A lane waits for a record that every replica has damaged |
| [3201](bug-3201-a-resent-record-stopped-its-producer.md) | medium | A record that was sent again on purpose stopped its producer |
| [3306](bug-3306-a-stopped-lane-blocks-other-lanes-readers.md) | high | A stopped lane blocks other lanes' readers |
| [3346](bug-3346-recent-entries-need-the-bucket.md) | medium | Some reads of recent entries need the bucket |
| [3588](bug-3588-some-one-way-cuts-took-too-long.md) | medium | Some one-way cuts took too long to get round |
| [3633](bug-3633-a-split-revived-the-wait-for-a-retired-region.md) | critical | A split made a region wait again for one that was retired |
| [3724](bug-3724-many-places-lock-regions-out-of-a-group.md) | low | With thousands of places, a group in every region admits only one |
| [3741](bug-3741-older-entries-left-no-room-for-a-heal.md) | high | Older entries left no room for a heal |
| [3816](bug-3816-a-node-refuses-its-own-long-bookmark.md) | low | HTTP gives a bookmark that is too long for a request |
| [3853](bug-3853-a-full-region-does-not-obey-a-remote-deletion.md) | medium | A full region does not obey another region's deletion |
| [3923](bug-3923-a-join-just-after-a-heal-gets-expired.md) | medium | A join just after a long split is told that a live group has expired |
| [3924](bug-3924-a-join-waits-for-another-regions-backlog.md) | low | A join waits for another region's backlog |
| [3925](bug-3925-a-passing-standby-stops-a-new-groups-home.md) | low | A standby that came and went in a split stops a new group's home |
| [3971](bug-3971-a-clocks-leap-passes-for-a-queue.md) | low | A leap of a node's clock passes for a queue |
| [4470](bug-4470-a-restore-refuses-a-place-that-it-kept.md) | low | A restore refuses a place that was read after a power cut |
| [4552](bug-4552-a-reader-stopped-for-three-seconds-in-a-catch-up.md) | low | A reader stopped for three seconds in a catch-up |
| [4810](bug-4810-a-slow-bucket-lets-a-catch-up-fill-the-disks.md) | medium | A slow bucket lets a catch-up fill the disks |

<!-- end -->

## Faults without a number

- **Two new seeds failed, and have no script.** In 87000473, at a9c94f46, a nearly full disk waited for its bucket, so a heal was late.
  In 87103163, at f759d8a1, a region regained records from another's half-trimmed bundle, after a third had accepted their loss. That one asks again only after five minutes, and the check of O14 does not wait. Given that time, the seed passes.
- A node that is batching for others still holds synchronous callers. HTTP's are recognised only on connections that are kept alive.
- In `full-load`, disks grew to 27 GB where 13 were expected. Other regions had probably yet to admit that log (BUG-2740).
- `cargo install --git` does not read `.cargo/config.toml`, so it needs the allocator's flag in its command (BUG-2741).
- In a region that is short of CPU, a silent failure takes up to 5 s to find. A lane that really stands still can set aside more than a quarter of a region.
- Balancing by bytes underweighs a head's CPU, so a node that returns at the peak may not relieve the busiest. On separate machines, sources turned to a third region and back every 10 s.
- After seconds of congestion, single atomic appends have waited 5 to 18 s, far longer than plain ones ([352](352-three-servers-a-site.md)).
- Compacting entries that compress takes up to twice the CPU of appending them, from 20 s on. Short scenes and random payloads leave that out.
- A raise cannot be undone, and does not warn that tags other than keys are in use. It then refuses sound ones too, such as `account-17` with the key `17`.
- The console does not list Kafka's groups.
- A busy node that is only throttled is not ejected. While a member's link is full, a cut between two members is found 2 s later. `many-nodes` has six changes of head in its first seconds, probably from balancing.
- An object from before BUG-2320's fix keeps an idle stream's last entries until the next append. A restore does not use a partial copy ([421](421-partial-copies.md)). A bucket that lags by over 3 s still lets a catch-up fill a disk.
- A grant can cover a re-created topic of another name by accident, once in 2^41 for each pair.
- In S3, the loss of one stream's newest or oldest object alone takes 200 s to notice. Those were 5 s and a minute, which [cost too much](505-what-a-bucket-can-notice-for-its-price.md). Scripts show that nothing is evicted on their word meanwhile.
- By arithmetic, the scrub takes a region past $10 a month idle at about 400,000 objects, and past $100 under a light load at 4 million. Each move of a lane costs a few dozen requests. The cost with retention is unmeasured.
- What 0.4.0 stored cannot be mended. A writer's name has no owner until 0.5 opens it, and the gaps that 0.4.0 left in its numbers read as committed. A result of `commit_with` stays in its group's log until that is trimmed.
- A result of `commit_with` on another lane is also in its coordinator's record. No client can read that copy, but it stays on disk with the group's log.
- A region that fills takes its last entries on two replicas, and may have no room for their third copy (BUG-686). The process test of a full disk now adds two nodes before it demands every copy.
- A new group waits 10 s if another region can be reached but its disks are full.
- Each move of a lane in a heal makes its new gateway begin again, which costs a round trip. Four moves in a row fit in the second that is promised, and more may not. A gateway that first asks a node which has left the lane still spends another ([187](187-the-four-old-seeds.md#moves-in-a-heal)).
- Bursts can make a disk of 24 MiB refuse appends at 14 MiB, until compaction frees the copies in its checkpoints. No test bounds for how long.
- A split that cuts off a flood in mid-flight delayed a local append for 0.57 s, in 1 of 500 seeds that were each given a flood. It has no script ([188](188-changed-fault-tests-reviewed.md)).
- A node spends over 100 bytes of memory on each shard that has entries. One token's 1,000 topics can have a million shards, and a full catalogue ten million, which takes 1.5 GB. A trim may name all 1,024 possible shards of any topic that exists.
- Without retention, an archive's state and its manifests grow by about ten bytes for each generation in which an object ended.
- While an object's directory is lost, each read of its stand-in, or of the older objects that only it named, lists the stream's folder, and downloads a whole object.

## Missed targets

[Performance](../docs/PERFORMANCE.md) has each figure beside its target, and [461](461-the-figures-of-0.5.md) has the causes. Four of the 22 scenes pass.

- **These are worse than in 0.4.0:** one region flat out takes 2.6 million a second, against 2.8. The p99 is higher on ext4, with entries of 10 KB, and for a lone append.
- **These were worse in [the last series](525-the-last-figures-of-0.5.md) than in the one before:** `overload`, which now misses, and the p99 of ext4, `many-lanes` and five scenes of readers. They are single runs on another host, and were not traced.
- On a busy machine, large HTTP reads get 25 to 60% of Rust's speed, Python's threads make 1,800 to 3,000 updates a second, and 256 processes form a group in 6.8 s. The targets are 50%, 5,000 and 3.
- Atomic appends, at 2% of the load, double or triple local delivery.
- A rebuild gets a quarter of the spare bandwidth, and a replay 6.6 million entries a second ([140](140-the-targets-for-history-measured.md)).
- On four cores, `dev` takes 3.5 minutes to build and the quick tests 7.

## Doubts

- About one seed in 1,000 has found a new bug in the rebuilt code (BUG-2190, 2400, 2506, 2507). Any change of timing gives CI's seeds new schedules.
- BUG-395 and 397 were closed because they no longer show, and their causes were never traced.
- Seed 82000921 has a late heal that has not been traced. In one audit on a saturated machine, local appends waited 4 s in a one-way split (journal 263).
- These are from reading, and have no test: a region that joins after a trim gets it as one message of up to 15 MB (BUG-361).
  A stream that 0.3.0 repaired should now be evicted even if an abandoned upload ends at the same record (BUG-338, 1045).
- Each entry for a topic costs its head one lookup in a map of the topics. That has not been measured.
- A lane that missed the news of a topic asks the epoch lane when it first needs it. If it then coordinates an append to another lane's shard of that topic, the append waits for the epoch lane, though the shard may have entries.
- A node never evicts its newest extent of a stream, even as a former member. If several streams end in large entries, those could keep a disk of a few MiB full.
- In two audits at a load average above 100, local reads took 7 to 9 s, and one failed, while one link between regions was cut. A third, short of CPU at a load of 51, had one of 10 s in the same fault. The audit [then timed many HTTP requests as one](bug-306-the-audit-timed-many-http-reads-as-one.md), which may explain them, but their records are gone. In seven others at loads up to 62, none took over 0.36 s.
- At a load average of 200, all seven nodes of a region were called slow at once, and four lanes stayed a replica short.
- `status` is healthy, with no upload lag, until the scrub or a new head finds a lost object. It shows how long ago the scrub last went round, which a change of head forgets. A restore was refused for up to 25 s meanwhile, with a small bucket.
- Every replica now downloads what it evicts. Its cost in CPU and in append latency has not been measured, and those downloads are not paced.
- Eviction reads a stream's objects one after another, so a burst on disks full of tiny objects may fill them before they are freed.
- A bucket that is emptied within a second of an eviction's read can take the region's last copy with it, as it can at any time after.
- In the run that found BUG-206, the head's scrub missed the hidden records for a minute. Cached directories were the likely cause, and it now uses none, but that was not traced. Eight later runs were clean.
- No script shows that a disk must evict until a segment fits, and not only until appends resume (BUG-203). That was seen only on real disks of 1 GiB.
- A restore needs one of the two copies of each lane's newest manifest. Lost manifests are noticed within 5 s, and written again.
- A bucket that has any history cannot be removed, even while the disks have all of it.
- A former member's suspect end (`doubtful_end`) may be needless now that successions are saved. No script fails without it alone.
- Replays of one lane pick a replica at random, so twelve of them can take twice as long as an even spread would.
- A head whose link has always been slow, while the others' are fast, keeps its lane during a large entry: 1 MiB holds it for up to 8 s ([186](186-a-node-that-is-receiving-is-not-silent.md)).
- Each of a node's limits on clients' memory is fixed, and they add up to gigabytes: 256 HTTP followers of 1 MB entries took 2.1 GB, and 32 native connections that never read took 1.1 GB.
- HTTP has one thread, and processor time is not metered. Each step is bounded, but a token with 256 readers of costly records still slows other tokens' requests. So do 600 splits of the largest bookmarks at once, by 4 s in a debug build.

## Not checked

- [The last audit](520-the-last-audit-of-0.5.0.md) left out several scenarios, upgrades under load, and Kafka's clients other than librdkafka. `overload`, `moves` and `settings` were late, and never had a quiet machine.
- In [the audit before it](466-the-audit-of-kafka-and-power-cuts.md), on a starved machine, one heal took 21 s and one forgery was missed. Neither was traced.
- At a load average near 170, `cargo test --workspace` failed twice in a fresh clone, in the tour and in a topic's sizes. It passed on the same commit with enough cores.
- `an_entry_that_takes_several_failure_timeouts_to_cross_sets_no_node_aside` failed once, at a load average near 150. It then failed in 2 of 40 runs on a saturated disk, and in none of 120 on two cores. So a node was probably set aside for its slow syncs.
- The limits of `reader_costs` are looser than their first versions. The simulator's links became a little kinder than real ones, and the scripts of BUG-2000 and 2040 may rest on that.
- No test fails for BUG-303, 305 and 307. BUG-2505 and 2506 have only seeds.
- The fixes of BUG-2506 and 2507 have had no review, and those from BUG-2651 on [only a reading](515-a-review-of-the-speed-work.md). The balancer's new rules have not run on separate machines. Relays and slow paths have run mostly in the simulator, and five starved regions not at all.
- Since the review in journal 351, one script became an expected failure (BUG-2042), and the set-up `region_that_copies_nothing_in` fills more disks. Nobody else has checked those changes.
- No seed has a large group, or takes a barrier. Those that raise and delete topics damage no disk. No test raises a topic while a region is added. No test restores a backup with a deleted topic, or fills a real link's queue until it resets.
- The fixes of journal 326 and 340 have had no independent check, and the renewals only a reading. The fixes of BUG-2380 to 2382 have had only a reading, and those of 2340, 2341 and 2360 none.
- `s3_lets_a_split_outlast_the_disks` timed out twice, at load averages of 150 and 190, and passed at 50 and 125. It has passed since the fix of BUG-2321.
- Two checks were loosened. The reproduction of BUG-1480 accepts a `status` that names the loss. That of a group after a restore waits 39 s for the first upload, and not 14.
- Twelve real nodes on one core missed the benchmark's deadline, before and after the timeouts stretched. So did one run at 2.5 million a second on a full machine. Their violations were probably only those deadlines, and were not read.
- [The audit since 0.4.0](263-the-audit-of-0.5.md) ran on a saturated machine, so it shows no promise of time. It left out retention by age or size, forced moves of groups, upgrades, TLS and Kafka's clients.
- Object Lock and a bucket's redirect to its region have run only against mocks.
- The audit of 0.4.0 checked 127 of the 128 [promises](../testing/audit/PROMISES.md) on the final code, and 14 of all 128 only in part. Its two changes to the harness were reviewed only by reading.
- With no processor time to spare, one of its runs was unhealthy before any fault, and one a minute after an S3 bucket was emptied. Heals took up to 12 s. Neither run failed so again, and none of this was traced.
- In the audit before it, with no processor time to spare, three runs were unhealthy a minute after a fault. In a fourth, a full region took no appends for 90 s after a heal. None recurred in one more run each, and none was traced. But both regions that were full resumed together, as they would once the third had their 88 MB. That is about the pacer's floor of 1 MiB/s, to which a starved machine's delays would push it.
- The fix of BUG-1570 has had no review, and that of 1460 only a reading. No run of an attack has reached those of BUG-346's second part, 394, 461, 592, 610, 631, 641, 682, 1004, 1005, 1048, 1083 and 1181. Real reads ran beside new holes, but may not have met one (BUG-1184).
- Compacting by holes (BUG-366) has run on tmpfs and ext4, with kills, power cuts and rollbacks to 0.3.0, but only by hand. No test does that, and XFS and Btrfs have not been tried.
- The fixes of BUG-530 and 611, and of BUG-331's second part, 338, 371, 460, 570, 580, 590, 591, 622, 623, 630, 652, 470, 471, 481, 482, 484, 485, 490, 491, 493, 500, 510, 512, 520 and 521 were reviewed only by reading.
- With lookups of 100 ms, one heal took 17 s after the fix of BUG-362, at a load average near 90. It was not traced. Other runs took 0.3 to 1.1 s.
- Some checks were loosened after a failure, and still are ([BUG-307](bug-307-checks-were-loosened-after-failures.md)). Seeds time a heal after one node's fault or full disk only in a world of their own, under a light load. Among their other faults they stop timing, and they excuse floods.
- [The last checks](202-the-last-checks-of-0.4.0.md) ran fewer than the 50,000 seeds that were planned. The large model searches and most planted bugs ran before the last fixes.
- The audit of 0.3.0's final code found no wrong answer, but nine of its 14 runs missed a time, on a machine that was short of CPU. One local wait in a split took 10 s. Its times need a quiet machine
  ([results](audits-before-0.5.md#version-030)).
- In two of its runs, a heal delivered a few entries to one region and then none for over a second, while another was on time. That may be Sennit's fault, and the cause is not known.
- The client sets no limit on a page that it puts together.
- In that audit, two of the 31 checks of `applications_retained` were stopped unfinished. Judging its 40 million deliveries takes over an hour.
- The Docker image has never been built, nor the Grafana dashboard loaded. The check of advisories and the build with the minimum Rust have not run for this version.
- Journal 133's gain is by calculation only, and the losing designs of 134 and 135 were never committed.
- The ledger's process test (in 0.3.0, so not by BUG-600), the S3 tests and a test of widening have each failed once on a machine with far more work than cores. Only the S3 failure has a likely cause.
- Random seeds give each region its settings once. Only scripts change them later. A one-off run of 1,200 seeds that changed retention about twice a second passed.
- Sixteen bugs of medium or low severity have no test but a seed: BUG-110, 141, 143, 146, 148, 162, 165, 170 to 177 and 179.
- The simulator now puts a harmed object back only if its last copy goes within about a second. No seed is known to fail by that rule alone: a planted late eviction failed 13 of 237 seeds, with it and without.
  Its check of a dropped tail was seen to catch a planted drop that the old one missed, but that script is not a test.
