# What is open

Every known bug, miss and doubt, a line each. A line goes when it is fixed, or shown to be nothing. [bugs.md](bugs.md) also has what was fixed.
[The known issues](../docs/KNOWN_ISSUES.md) give the bugs in a user's words. [Older doubts](open-from-earlier-releases.md) have a page of their own.

## Since 0.7.0

[The table of bugs](#bugs) has every one that has a script. [920](920-independent-tests-of-the-first-fixes.md) and [990](990-independent-tests-beside-the-speed-work.md) have the leads, the fixes that no independent test has tried, and the tests that now cover less.

**Not begun:** the crowds and frozen clients (BUG-5501, 5502 and 5505 to 5510), most of the Go and Java clients' (5601, 5603 to 5605, 5607 and 5608), most outages (5405 to 5407, 5702 to 5704 and 5930), and one budget of memory for all ports.

**Speed, against its goals:**

- **Heals** on 27 servers are within twice the bare control, and a tenth faster, with ranges that overlap ([931](931-a-backlog-moves-to-an-idle-holder.md)). The hottest reader's local p99 still reaches 3.6 s, against 1. Busy nodes are taken for slow or silent in mid-heal, so lanes still move then. 81 servers, TLS and compacted backlogs were not timed. BUG-4840 has a patch that fails one seed.
- **History** costs 58 to 120% more cores, against a quarter. zstd alone exceeds that goal, so it needs compressing once for the cluster ([940](940-what-keeping-history-costs.md)). A wide read of packed, mostly random entries of 64 bytes costs 30% more than it did. Release builds no longer read a block back before deleting its source.
- **Placement** makes 0.6 to 1.9 moves a minute on shifting hosts, against under one, and made 8 to 14 ([951](951-placement-has-a-budget.md)). That is from the simulator and one run of debug builds, whose p99 rose from 237 to 270 ms. A burst drains no sooner. Weights stay, since one weak node is a hundred times worse without them.
- **Two of seven fleets pass,** against four ([960](960-where-the-fleets-time-goes.md), [963](963-fewer-wake-ups-for-the-fleets.md)). `crowd` misses only its CPU, `narrow` only its append p99, and `guards` by 8%. `bulky` and `medley` miss by far, and `medley`'s p99 may be a few ms worse than 0.7.0's. `costs::a_steady_load…` is one round under its limit.
- **Beside 0.7.0, `kill-at-peak` takes 5% more CPU, `guards` 5 to 20% more, `spikes` 1 to 8% more, and `catch-up-full` 2 to 7% longer,** in every pair of short runs. None is traced ([973](973-the-figures-after-the-speed-work.md)). `real-disk` takes 52,000 to 57,000 a core at a p99 of 10 to 12 ms. Its only runs of the whole 60 s had a starved host, so its compaction may be behind in that figure.
- The reading half of `cargo bench -p sennit --bench alone` does not finish, at 0.7.0 or since.

**Not run:**

- `.ci/run` whole on the last commit. A whole run before the last mends failed only by BUG-6208. Its simulations, lints, quick tests and tests of interfaces ran again after them.
- The `open` scripts of `testing/reproductions`, and the `fixed` ones since the speed work. 990 has their run on the code before it.
- The audit, and most planted bugs. Seeds 1731701371, 1731700987 and 104001920 failed on 0.7.0, pass under today's schedules, and are not traced. In the first, a loss was accepted that another region could repair.
- A lag with no split on separate machines (BUG-5401). No seed has a split that outlasts a share, or a thin link with many nodes.
- `lifetimes` with unlike retentions, erasures and lost objects. The property of Kafka's offsets has run to its end with one seed.
- BUG-5909 was never reproduced. Several new waits have no test with a full disk, and each bug's file says which of its tests were seen to fail.
- Eased tests: those of a starved relay, a short retention and an idle broker are back. The others are not. `a_large_update_leaves_a_node_in_parts…` failed once on an overloaded machine, and is not traced.

**What the fixes leave.** Several of these can give a wrong answer, and have no failing test yet, so the README does not count them:

- **Erasure.** A reader that is paused for under a second, is suspended with its machine, or is behind a slow link can give entries that were trimmed meanwhile (BUG-5101, 5821). A late upload stays until its lane next looks (BUG-5105).
- **Keeping.** `retire` does not compare the logs of groups and snapshots, and its check of trims has no grace for regions that trim by turns (BUG-6204). `forget` refuses only a known lack, and `drain` cannot tell whether a node that is down has diverged. For one period of uploads after a retention is shortened below their lag, `restore` needs `--accept-loss`.
  The two `O18` assertions in `storage/archive/rewrite.rs` judge what was read from the bucket.
- **Two seeds that had passed are now expected to fail** (BUG-6208).
- **A false `Holes`.** At the commit "storage: compress at level 1 again", seed 399 fails a slow follower from `oldest` with that error, in a region that was neither added nor restored. It is untraced, and has no test under today's schedules. The fixes of BUG-5212 and 6120 changed that code.
- **An untraced stall.** If every `Undo::Topic` counts as an entry, seed 3 of `copies_leave_retention_the_room_to_free_a_disk` stops east's epoch lane on exhausted disks. BUG-5921's fix was narrowed to avoid it, so the cause is still there.
- **Groups.** Kafka's groups are still created once a region has been silent for 2.2 s, so `HearFromRegions` keeps its timers. From reading, forcing a `per-key` group across the upgrade can skip an atomic entry (BUG-5840). `group describe` says "is moving to" of a new group that awaits a region.
- **Kafka.** A Streams program that worked in far only during a split, and is started in east with the same state folder before the heal, is not refused (BUG-5305). No test has a joiner after an overrule (BUG-6100). `--append all` still covers `_group.NAME` and `_home.TOPIC` (BUG-5313). Offsets that 0.7.0 gave twice stay ambiguous (BUG-5302).
  librdkafka's records take an extra hop once heads have moved, which is not timed, and an added node gets none until an older one restarts ([980](980-a-leader-that-lasts.md)).
- **Quotas.** A token can run 30 s ahead, or 300 s with many Kafka connections. Kafka's records with `acks=0` still wait, so a paused producer's can land late. So can an HTTP append that a failover holds (BUG-5220).
- **Owners in one region and `commutes` in another** miss each other if both are first used before either record arrives (BUG-5207). From reading, a home's claim that never won goes on refusing other regions' owners.
- **A start at a time** still goes by a slow clock for entries that do not follow its opening, and for a time that is yet to come. It can also pass over another region's new entries, which 0.7.0 gave (BUG-6121).
- The binary form of a batch skips a numbered key's binding (BUG-6122).
- **`sennit append` shares BUG-5705,** whose file argues that no sound barrier exists with two lanes down.
- **The trickle of copies** to a disk without headroom (BUG-5402) has had no test that is known to reach it, but for the bug's script.

## From 0.7.0

BUG-3098 is closed as a limit. The lines on offsets, gaps and homes have corners where a wrong answer is possible.

- **Offsets** ([600](600-numberings-of-offsets.md)). Topics and regions from before format 8 keep their offsets, which begin at 0 in every region until their next overrule or restore, so another region's offset is not refused there.
  Putting all of a region's disks back to snapshots begins no new numbering. Two restores from one backup are kept apart only by the clock.
- **Kafka's groups** ([605](605-refusing-a-kafka-group-its-place.md)). `group move` to the region that already has a group does not reserve it. No test has a slow move of a Kafka group, or lost commits in two regions.
- **Gaps after an overrule** ([616](616-gaps-after-an-overrule.md)). If another lane cannot say what it shared, a topic that the epoch lane has lost too gets no gap. `status` does not say that an overrule is waiting for the epoch lane.
- That two full regions cannot wait for each other's retention is from reading, for disks of like sizes ([620](620-retention-takes-only-a-prefix.md)).
- An object that the bucket cannot read, and that no disk has, stops its stream's scrub until an operator deletes it (BUG-4080). No test deletes one so.
- **A state machine's home** ([630](630-a-state-machine-declares-its-regions.md#limits)) cannot be handed over while its replicas run, and is not in the mixed seeds.
- A region that 0.7.0 added after a raise may have chosen other primaries for the oldest atomic entries of a lax or rival topic ([610](610-one-copy-of-an-atomic-entry-is-primary.md)).
- A lone survivor cannot look up topics for a new client.
- The controller still lowers `min_replicas` to the size of a smaller region. Only the simulator reaches that (BUG-4120).
- A lost region's change of retention can outlive its earlier change of configs, and the seeds of lifetimes now allow that (BUG-4140).
- A Kafka broker whose read-ahead is full takes back more reservations than it needs, which costs rereads. On one core, 570 to 760 MiB of 768 were left in use after five stalled consumers.
  `test_a_backlog_wider_than_the_brokers_memory…` waited for 700, and so failed by chance. It now adds stalled consumers until it sees that much, which slow fetches could still miss.
- After an overrule of the epoch lane, which loses no commit, Kafka partitions with no commit are refused too ([649](649-breaking-the-fixes-of-offsets-and-groups.md)).
- From reading: in a second region, Streams reckons a new instance to lag by 2^39, and so moves stateful tasks late. Its admin client lacks the group's `client.id`, so it can be refused the commits after a move.
- On a lone survivor, `admin exclude` exits with 1 after 30 s, though it took effect. A trim of `_home.TOPIC` stops new replicas' updates until it is deleted ([648](648-testing-the-native-fixes.md)).
- **The independent test of the late fixes was partial** ([900](900-an-independent-test-before-0.7.0.md)). It only read those of BUG-4320, 4500 to 4509, 4640 and 4660, and did not judge 4145, 4146, 4184, 4185, 4670 or 4680.
- **The last audit had a busy machine, and missed the times of medians and heals** ([910](910-the-last-audit-of-0.7.0.md)). It did not judge the brief's scale, upgrades, overrules, the drills, hostile tokens, Java or Go, and most of its runs came before the last fixes.
- The fixes of BUG-4762, 4763, 4764, 4815, 4816 and 4820 have had no independent test that aims at them.
- `.ci/run` needs about five hours of CPU, so it takes hours on two cores.
- Which failure gave one Kafka producer no offset is unknown (BUG-4570). A batch that is trimmed before it is answered still has none.
- **Overrules** (760). A gap waits only for its own origin's earlier entries, and a record that every disk has lost waits for none (BUG-4505). BUG-4509's inquiry does not hear a node that is down, or that takes over 0.2 s.
  The seeds that lose entries have no topics, groups, keys or named writers, and overrule only one region. The checker of histories judges only those that lose nothing.
- A bookmark whose anchor is on another region's unknown lane times out, and is never refused (BUG-4504). `remains` can leave out entries that a late lane still has, if they had expired in the source region.
- A producer that may only append can get no offset after a restart (BUG-4763).
- The search for the entry after a gap can still take a follower's end for the stream's, if the loss has no mark, the shard has moved to another lane, or the follower does not know that it lags (BUG-4820). Its error then names no stamp to resume at.
- A search past a reservation can fill four times a reader's limit with large atomic entries, which the gateways' budgets do not count. Their readers still fetch entries twice behind slow atomic appends (BUG-4815).

### The fast path

- **Ten of 32 scenes pass** ([871](871-the-figures-of-0.7.md)). **`full-load` is at the machine's edge, and fell behind in all three of its last full runs.** When it holds, a core takes about 200,000 and p99 is 30 to 50 ms, against 250,000 and 12.
  Earlier code held it more often, at up to 221,000 and 20 ms, on other hosts (773, 870). No run in turn has compared them.
- **Falling behind feeds itself,** through checkpoints, sums of late pages and striping. The ten-minute run was up to 9 s behind for 70 s on a busy host, with two failovers. After two cores were taken for 5 s, p99 stayed at 37 to 61 ms.
- A log that is kept for long must be compacted, which took 3.8 cores on one ext4 disk at 224,000 a second, at a p99 of 19 or more. 57% of the slow batches overlap the freeing of files (885).
- **Kafka's port takes 1.3 times Kafka's records a core, against 2.** Without compaction it costs up to 12% more than 0.5.0, and the broker's thread a fifth more (890). `bulky` has no figure through it.
- `full-load` takes 14.8 cores, where its bytes need 4.6 ([870](870-where-the-time-goes.md)). One run without overrun mode or striping, and with larger drafts, took 13.5 at a p99 of 15.7 ms. That is unconfirmed, and its parts are built and left out (895).
- A busy machine makes links between regions look congested. They are then striped, and copy what they send, for over a minute. `trickle` costs 50 fsyncs and 300 switches of thread for each append, so it needs fewer epochs.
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
- **Overload:** `overload`'s worst second had 94% of its peak in one run and 83.5% in another, against 85% (871, 891). Lone clients and `medley`'s mix have not been overloaded. Three times the capacity has run only in the simulator and on starved nodes. The 30 ms at which atomic windows are cut was chosen on one script, which collapses at 100 ms (720).
- `crowd`'s p99 rose by 7 to 14 ms with 720 to 722. Narrowing the hold (737) gained nothing, so the cause is unknown. With one lane for each node it is 12 to 15 ms.
- A tail's SDK still visits every cursor, and updates are budgeted by a constant (736).
- **An agreement costs the engines 4 to 8% less, where the aim was half** (716). Its profile is flat, so it needs fewer commits. Timing in receipts adds about 2 ms to a client that makes only atomic appends (715).
- With 6,000 clients an entry costs a third more than with 600, and 10,000 have not run, since the generator runs out of files. A checkpoint's pause with busy tables is untimed (717).
- Two overloaded runs were killed, probably for the generator's memory ([640](640-mending-the-benchmark.md)). That has not recurred.

### Weights and catching up

- **`catch-up` has stalled for 0.5 to 0.9 s with 16 lanes since nodes got weights, and that regression is not fixed.** Two quiet runs since had 116 and 324 ms. Probably admission speeds up at the end, past what the hottest reader can take (800).
- **One reader stopped for 3 s in a catch-up, once,** in a run with experimental windows (BUG-4552). It is not traced.
- **30 million take 5.4 to 6.0 s, against 5** (871, 880). `catch-up-long` and `kill-at-peak` miss too. Four bulk threads and eight connections at once gave 5.26 s, and moved the limit to the log. A faster log moved it to the hottest reader. Four threads (c825e967) and writes of 4 ms (99984a74) are built, have no gain measured by themselves, and are left out.
- `catch-up-long` took 3.1 s, against 2.5, with a stall of 766 ms, before BUG-4551's fix. Over a round trip of 1.5 s, the first entry comes after 3.5 round trips.
- **3 million did not hold on 81 shared VMs, on two days** (790, [875](875-where-the-time-goes-on-81-machines.md)). All appends were taken, but one region read the others 20 s late. The bare control was seconds late at p99 too, so the question needs quiet hosts.
  2 million held, with p99s of 289 ms and 3.1 s. Faults and the hot spot have not run there since 790, where they missed.
- The hottest readers still fell up to 22 s behind there, though they regained ground. BUG-4541's gain is shown only in the simulator.
- **Heals took 15.7 s and over 22 there, against 790's 13 on other machines. A regression is not ruled out.** The hottest stream crosses one pair of servers, and lanes move during a heal.
- In a simulated region with no room, one case has had a remote p99 of 9.1 s since 791, and had 1.1 before.
- **In two tries of five, a node whose fsyncs took 39 ms longer got no weight in 32 s** (910). By inference it had one replica, or was the busiest. The audit's scenario `weights` never raised one.
- Ejection for long round trips and slow links stays, since ten fault tests fail without it. A weak node is tried again every 5 to 40 minutes, which can cost seconds of lag.

### Lanes that split

- A count's answer names no fence, so `offset_of_run` relies on a split's routes arriving before the receipt. That holds on one connection, by reading (BUG-4660).
- Growth splits the largest lane, and not the busiest, so it cannot isolate a hot shard. Undated keys and writers' names stay on the founding lanes. Reads to the end, counts and trims need the parent to serve (670, 680).
- A lane that is placed but not yet split into, and loses every disk, waits for an overrule though it never had an entry. The seeds leave it one disk.
- A node that alone committed a split before an overrule of the epoch lane may tell clients of it. The arm of `Pass::take_answers` that BUG-4445 added has no test.
- **A grown cluster's peak was 8 and 11% below a founded one's,** and its CPU for an entry 12% higher (two pairs, 3 lanes grown to 6). It is untraced, and profiles do not point to its tails (670).
- What BUG-3787 leaves: if a living region never had the lost records, readers wait.
- On real processes, the independent check of splits (745) had no power cuts, S3, new region or weights. **Its six timed checks were late, on starved cores.**

### The bucket and full disks

- **Not built:** a topic's retention in bytes. Deleted topics keep memory, and thousands of retentions take an idle core.
- **Erasure is new** (830). Each purge rewrites every file of every node, and a later order begins it again. It has not been timed on a large disk or under load. Objects before an accepted loss wait for retention.
  An atomic entry's other shards are named only if the entries can still be read. Python and HTTP have no call for it.
  After two overrules, an erased atomic entry's decision is sent again, empty, and written. No reader got it in a script of one region (900). The command can name a deleted topic's shards as keeping entries, though that topic is erased too. 850 lists what no independent test has judged.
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

- **Most of the planted bugs have not run on 0.7.0.** They all apply. Of 39 that ran, two survived, and now have tests ([905](905-releasing-0.7.0.md)). 4040, 4400, the 109 that moved and most from 4541 on have never run, and 18 bugs have only seeds (750). BUG-611's script does not catch its bug.
- Under a new salt, two thirds of the scripts ran, and seven failed: one by BUG-4840, and six in their set-ups or expectations ([911](911-new-seeds-and-a-new-salt.md)).
- BUG-3588, 4552, 4810 and 4840 have no test that is expected to fail, nor have 303, 305 and 307, which are faults of tests.
- No recording has an overrule. The upgrade's load is light, and its new checks were never seen to fail. The manual's upgrade on Kubernetes has not run.
- Scenes follow the default, so those that had 16 lanes now have one for each node, with the same targets. The test of growth has five nodes a region on a machine of under 24 cores.
- The workload `recipes` failed once because a read was told, truly, that its region's folders were empty. It now accepts that, only while a recipe has made it so.
- Nine nightly reproductions did not end as listed, on an overloaded machine (860). Two led to BUG-4760, 4764 and 4765. About 90 of the 300 cases have not run on the shared rigs.
- **`s3_lets_a_split_outlast_the_disks` needs over two cores, so CI runs it alone,** which eases its conditions. Starved, it meets BUG-4810, which is not fixed.
- The seeds of `overrules` that lose nothing now declare their crashes, so east is excused from the timed promises there. Their model could report a false A6 if a guarded entry lands just after an error with no stamp.
- The chaos run's upper bound on lag now allows for the epoch lane's bookkeeping, which it learns from nodes' reports (BUG-4790). The generator of `overload` now holds its mix, so the judged seconds have fewer atomic appends (891).
- The overload seeds compare counts of moves, and not lane by lane. The test of turns no longer bounds the first step. `nor_is_one_that_was_set_aside…` was never seen to fail, though 791 says that each script was.
- `python/tests`, `testing/kafka` and `testing/stored` have their own `Cluster`. The reproductions run with 16 lanes, and so does the audit without `AUDIT_DEFAULT_LANES=1`.
- These warnings in the manual describe a default that can surprise: raw guards in two regions both pass, a read by key gives other keys' entries, a commit by hand covers a failed entry, and a deleted group begins again.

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
| [3902](bug-3902-a-new-leader-reorders-records-without-idempotence.md) | critical | A change of leader reorders the records of a producer without idempotence |
| [3923](bug-3923-a-join-just-after-a-heal-gets-expired.md) | medium | A join just after a long split is told that a live group has expired |
| [3971](bug-3971-a-clocks-leap-passes-for-a-queue.md) | low | A leap of a node's clock passes for a queue |
| [4470](bug-4470-a-restore-refuses-a-place-that-it-kept.md) | low | A restore refuses a place that was read after a power cut |
| [4552](bug-4552-a-reader-stopped-for-three-seconds-in-a-catch-up.md) | low | A reader stopped for three seconds in a catch-up |
| [4800](bug-4800-a-wiped-node-keeps-filling-its-small-disk.md) | low | A wiped node keeps filling its small disk |
| [4810](bug-4810-a-slow-bucket-lets-a-catch-up-fill-the-disks.md) | medium | A slow bucket lets a catch-up fill the disks |
| [4840](bug-4840-an-old-pong-passes-for-a-long-round-trip.md) | low | An old pong passes for a long round trip |
| [5306](bug-5306-sarama-skips-from-another-regions-offset.md) | critical | Sarama skips from another region's offset |
| [5405](bug-5405-a-large-region-never-finds-its-relay.md) | high | A large region never finds its relay |
| [5406](bug-5406-a-mended-link-is-not-taken-again.md) | medium | A mended link is not taken again |
| [5407](bug-5407-the-first-entry-of-a-small-backlog-is-late.md) | medium | The first entry of a small backlog is late |
| [5501](bug-5501-frozen-clients-block-others-appends.md) | high | Frozen clients block others' appends |
| [5502](bug-5502-stalled-followers-block-http-appends.md) | high | Stalled followers block HTTP appends |
| [5505](bug-5505-the-binary-form-ignores-limits.md) | high | The binary form ignores limits |
| [5506](bug-5506-idle-clients-keep-a-restarted-region-down.md) | high | Idle clients keep a restarted region down |
| [5507](bug-5507-a-large-group-never-settles-after-a-pause.md) | high | A large group never settles after a pause |
| [5508](bug-5508-a-busy-shard-runs-out-of-idempotency-keys.md) | high | A busy shard runs out of idempotency keys |
| [5509](bug-5509-large-appends-flood-a-region-with-resends.md) | high | Large appends flood a region with resends |
| [5510](bug-5510-distant-kafka-clients-evict-each-others-logins.md) | high | Distant Kafka clients evict each other's logins |
| [5601](bug-5601-go-and-java-stay-on-a-cut-off-node.md) | high | Go and Java stay on a cut-off node |
| [5603](bug-5603-a-go-or-java-group-does-nothing-behind-a-balancer.md) | high | A Go or Java group does nothing behind a balancer |
| [5604](bug-5604-a-shared-session-outgrows-its-url.md) | high | A shared session outgrows its URL |
| [5605](bug-5605-a-go-or-java-client-is-stranded-by-one-node.md) | high | A Go or Java client is stranded by one node |
| [5607](bug-5607-go-and-java-fail-on-quiet-keys-and-sick-nodes.md) | high | Go and Java fail on quiet keys and sick nodes |
| [5608](bug-5608-closing-a-go-or-java-client-misbehaves.md) | high | Closing a Go or Java client misbehaves |
| [5702](bug-5702-a-stopped-parent-blocks-an-added-lanes-readers.md) | high | A stopped parent blocks an added lane's readers |
| [5703](bug-5703-an-empty-new-lane-stops-a-region.md) | high | An empty new lane stops a region |
| [5704](bug-5704-no-alert-names-a-lane-that-is-wholly-down.md) | high | No alert names a lane that is wholly down |
| [5705](bug-5705-two-stopped-lanes-refuse-every-http-append.md) | high | Two stopped lanes refuse every append that has no context |
| [5911](bug-5911-a-number-given-to-another-shard-seems-committed.md) | medium | A lost number that is given to another shard seems committed |
| [5930](bug-5930-atomic-appends-overrun-the-reserve.md) | high | Atomic appends overrun the reserve |
| [5940](bug-5940-an-old-topics-offset-is-taken-in-another-region.md) | critical | An old topic's offset is taken in another region |
| [6121](bug-6121-a-slow-clock-hides-new-entries-from-a-read.md) | critical | A slow clock hides new entries from a read from a time |
| [6206](bug-6206-a-retirement-is-refused-for-entries-that-do-not-exist.md) | low | A retirement is refused for entries that do not exist |
| [6208](bug-6208-a-tiny-disk-stays-full.md) | medium | A tiny disk stays full |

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
- A new Kafka group waits 10 s if another region can be reached but its disks are full.
- Each move of a lane in a heal makes its new gateway begin again, which costs a round trip. Four moves in a row fit in the second that is promised, and more may not. A gateway that first asks a node which has left the lane still spends another ([187](187-the-four-old-seeds.md#moves-in-a-heal)).
- Bursts can make a disk of 24 MiB refuse appends at 14 MiB, until compaction frees the copies in its checkpoints. No test bounds for how long.
- A split that cuts off a flood in mid-flight delayed a local append for 0.57 s, in 1 of 500 seeds that were each given a flood. It has no script ([188](188-changed-fault-tests-reviewed.md)).
- A node spends over 100 bytes of memory on each shard that has entries. One token's 1,000 topics can have a million shards, and a full catalogue ten million, which takes 1.5 GB. A trim may name all 1,024 possible shards of any topic that exists.
- Without retention, an archive's state and its manifests grow by about ten bytes for each generation in which an object ended.
- While an object's directory is lost, each read of its stand-in, or of the older objects that only it named, lists the stream's folder, and downloads a whole object.
