# What earlier releases left unchecked

These doubts, and gaps in the checks, are from 0.6.0 and before. Nobody has gone through them since, so some may be outdated. [open.md](open.md) has the known bugs and 0.7.0's gaps.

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
- Seed 95004572, in which a disk stays full, is not traced. Nor are heals of 1.1 to 1.8 s on busy cores.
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
- A new region takes a third region's trim that drops admissions and no entry (T10).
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

## Missed targets

These are 0.5.0's. [461](461-the-figures-of-0.5.md) has the causes.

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
