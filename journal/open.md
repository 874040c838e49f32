# What is open

Every known bug, miss and doubt, a line each. A line goes when it is fixed, or shown to be nothing. [bugs.md](bugs.md) has what was fixed.
The README's [known issues](../README.md#known-issues) give the bugs in a user's words.

## Losses and wrong answers

- [BUG-349](bug-349-a-member-gets-an-effect-before-its-cause.md): a member that gains a shard, or a reader of a joined bookmark, gets an effect before its cause. A fix is proved to let only one member work at a time. That was tried and dropped, as was ending the member, which breaks promise 14. The entry at which the order starts anew is marked (`open_bug_a_member_that_takes_over_has_had_no_effect_before_its_cause`).
- [BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md), in part: disk snapshots that are under a second apart give a torn region that calls itself healthy, if an effect reached its lane before the news of its cause did, and its client had not seen the cause itself (`open_bug_a_tear_is_noticed_though_only_a_context_has_passed_its_cause_on`) or is of 0.3.0 (`open_bug_a_tear_is_noticed_though_an_sdk_of_0_3_has_overtaken_the_news`).
- [BUG-334](bug-334-snapshots-and-groups-are-unusable-after-a-restore.md), in part: after a restore, a place inside the cut is refused to an SDK of 0.3.0 (`open_bug_an_sdk_of_0_3_resumes_from_a_place_inside_the_cut`), after a restore by 0.3.0 (`open_bug_a_place_inside_the_cut_is_taken_after_a_restore_by_0_3`), and if it was read after a power cut that the backup does not reach (`open_bug_a_place_inside_the_cut_is_taken_though_it_was_read_after_a_power_cut`).
- [BUG-341](bug-341-a-raised-count-of-shards-breaks-guards.md), in part: under rival counts of shards, `shard_for` lacks other regions' entries, and no shard can have them (`open_bug_a_keys_shard_has_its_entries_from_every_region`). Nodes of 0.3.0 still move keys, and on a topic that its SDK looked up before the counts met, that SDK's groups go unchecked, as do its guards until their lane hears of the counts at version 5 (`open_bug_an_epoch_lane_of_0_3_moves_no_key`, `open_bug_the_guards_of_an_sdk_of_0_3_are_refused_…`). Its groups can leave the added shards unread (`open_bug_a_group_of_an_sdk_of_0_3_reads_the_added_shards`). No test shows them splitting a key's shards.
- [BUG-1004](bug-1004-a-topic-from-before-a-restore-placed-keys-wrongly.md), in part: a restore can change the count that places a topic's keys, and a shard that a program chose before it is still taken (`open_bug_a_guard_holds_on_a_shard_that_was_chosen_before_a_restore`).
- [BUG-346](bug-346-a-read-from-a-time-skipped-entries.md), in part: an SDK of 0.3.0 can skip entries that 0.3 wrote, in a read from a time (`open_bug_an_sdk_of_0_3_skips_nothing_among_records_that_0_3_wrote`).
- [BUG-493](bug-493-a-restore-mixed-the-lanes-of-two-histories.md), in part: a restore can mix the lanes of a region and of a running copy of it, until an upgrade is finalized, or if both began on a bucket without manifests (`open_bug_a_restore_mixes_no_histories_before_…`). Applying the rule there is a fix that is left to try.
- BUG-347: a retired region acknowledges appends, which no other region gets, until it first hears from a survivor ([no fix is possible](bug-347-commands-claim-success.md#a-region-that-is-cut-off), `open_bug_a_retired_region_that_is_cut_off_acknowledges_nothing`).
- [BUG-348](bug-348-a-retry-under-a-chosen-key-duplicates.md), in part: a retry with another token is appended again if a program of 0.3 made its key (`open_bug_a_retry_with_another_token_appends_nothing_though_0_3_made_its_key`) or sends it. `tokens_that_use_the_same_key_learn_nothing_of_each_other` requires that of such a key.
- [BUG-1540](bug-1540-topics-ages-went-on-after-an-overrule.md) and [1541](bug-1541-late-horizons-before-an-upgrade-is-finalized.md), in part: an epoch lane's head that runs 0.3.0 neither records nor keeps a suspension of retention, and any head of 0.3.0 acts on late horizons. Only that release's code decides this, so it has no fix (`open_bug_an_overrule_suspends_topics_ages_under_a_head_of_0_3`, `open_bug_late_horizons_take_nothing_under_a_head_of_0_3`).

## Stalls and other bugs

- [BUG-631](bug-631-a-very-fast-clock-stops-reads-from-a-time.md), in part: if most of a region's clocks were very fast, reads from a time fail once those records are dropped, until the true time has passed theirs (`open_bug_a_read_from_a_recent_time_works_after_all_clocks_were_a_year_fast`).
- [BUG-396](bug-396-appends-can-stop-in-a-split-or-without-two-nodes.md): appends can stop in a long split with retention, or when two of four nodes crash. No fix is possible for either, though another design might last longer in a split (`testing/open_bugs/bug_396.py`, `open_bug_appends_go_on_whichever_two_of_four_nodes_crash`).
- [BUG-550](bug-550-a-loss-that-was-never-shipped-blocks-shipping.md), in part: records that every disk has damaged before they were shipped or uploaded block shipping, since only a bucket's loss can be accepted (`open_bug_shipping_goes_on_past_an_entry_that_every_disk_has_damaged`). `status` does not show a region's gap records.
- [BUG-1501](bug-1501-detours-resend-a-large-entry.md), in part: on a link of 2 Mbit/s with one queue for all connections, detours send an entry of 1 MB several times (`open_bug_one_large_entry_crosses_thin_links_…`). On real links of 2 Mbit/s, 1 MB on three shards took 76 s and left minutes of lag, as in 0.3.0.
- [BUG-1590](bug-1590-parts-keep-a-gateway-on-a-bad-link.md): with two regions, large entries do not go round one node's slow or one-way link while their parts arrive (`open_bug_large_entries_go_round_one_nodes_bad_link_…`).
- [BUG-1500](bug-1500-recent-damage-on-every-replica-stops-a-lane.md): a lane waits for an operator if each replica restarts with a recent record damaged, though intact copies exist (`open_bug_a_recent_record_that_every_replica_has_damaged_…`).
- [BUG-1121](bug-1121-thirty-million-entries-took-13-s.md): a backlog of 30 million took 13.2 s, and again 14.1 s, to read, on one machine. The pacer is one limit: jitter that begins in a catch-up makes even 300 MB late (`open_bug_jitter_that_begins_in_a_catch_up_…`).
- [BUG-1122](bug-1122-a-heal-on-a-link-of-4-mbit-took-2-s.md): on a link of 4 Mbit/s, entries flowed 2 s after a heal (`open_bug_an_entry_behind_a_backlog_on_one_thin_link_…`).
- [BUG-1502](bug-1502-two-heals-took-just-over-a-second.md): under load, two heals took 1.02 s and 1.10 s, after a failover and with TLS. They were not traced. A seed shows one like them (`open_bug_a_heal_takes_under_a_second_whichever_node_fails_then`).
- [BUG-397](bug-397-a-catch-up-paused-once.md): a catch-up once paused for 12 s. A search in the simulator did not repeat it, so no test shows it.
- Each checkpoint writes a stamp for every shard that has ever lost an entry. A million shards can double a node's disk writes ([BUG-386](bug-386-each-trim-logged-every-shard.md), `open_bug_a_checkpoint_writes_no_more_for_many_shards`).
- BUG-361, in part: a lane's whole state is still written in each checkpoint and sent to each new member, and appends wait meanwhile: a second for 300 MB on a fast disk and link. Hundreds of busy named writers can cost nodes their lanes, until an upgrade from 0.3.0 is finalized ([what is left](bug-361-a-full-lane-state-stalls-the-region.md#what-is-left), `open_bug_a_checkpoint_does_not_grow_…` in `full_state.rs`).
- BUG-363, in part: remote entries wait if a lane's members reach some of another region's nodes, but none of that lane's replicas there (`open_bug_entries_flow_though_the_link_between_a_lanes_only_replicas_is_cut`). Until an upgrade from 0.3.0 is finalized, they also wait if no member reaches that region at all.
- BUG-391, in part: a node's link that carries no bulk delays entries by about 4 s, which is twice what a dead one does, and by 12 s if there is a backlog. With two regions, one that is merely slow is not left (`open_bug_entries_go_round_one_nodes_slow_link_with_two_regions`). Where a region's own link is the limit, trying detours makes a catch-up a third longer (`open_bug_trying_detours_does_not_lengthen_…`).
- Until an upgrade from 0.3.0 is finalized, retention frees nothing new in a region that has topics and is too full to copy anything ([BUG-504](bug-504-two-losses-before-an-upgrade-is-finalized.md)). An epoch lane whose head runs 0.3.0 still has both of that bug's losses.
- While a node of 0.3.0 heads the epoch lane, nothing expires in the lanes that upgraded nodes head. That is the cost of [BUG-1541](bug-1541-late-horizons-before-an-upgrade-is-finalized.md)'s fix.
- Each move of a lane in a heal makes its new gateway begin again, which costs a round trip. Four moves in a row fit in the second that is promised, and more may not. A gateway that first asks a node which has left the lane still spends another ([187](187-the-four-old-seeds.md#moves-in-a-heal)).
- A small disk that 0.3.0 has filled still needs more space once if its filesystem cannot punch holes ([BUG-366](bug-366-a-small-full-disk-never-resumes.md), `open_bug_a_full_disk_that_cannot_punch_holes_…`), or if it has no room to move one record (`open_bug_a_full_disk_with_no_room_to_move_…`).
- A busy node whose link was late before its load came keeps its lanes while it is far busier than the others. Until an upgrade from 0.3.0 is finalized, an entry of 1 MiB can cost a head its lanes on links of 1 MB/s ([BUG-370](bug-370-large-entries-and-full-disks-move-lanes.md#what-is-left)). So can clients that keep its link full. `large_entries.rs` has an `open_bug_` test of each.
- [BUG-1120](bug-1120-large-entries-in-two-lanes-set-a-node-aside.md), in part: on links of 1 MB/s, two large entries at once can still cost healthy nodes their lanes (`open_bug_pairs_of_large_entries_in_any_lanes_…`, `open_bug_large_entries_in_two_lanes_at_once_…`).
- [BUG-1551](bug-1551-large-entries-hide-a-failed-follower.md): under a stream of entries of 1 MiB, a follower whose disk hangs or whose link slows keeps its lanes for over a second (`open_bug_a_hung_disk_is_replaced_…`, `open_bug_a_link_that_slows_is_replaced_…`).
- A head's one wait for a full member may still hold an atomic append for over 0.5 s if syncs take 40 ms or more ([BUG-1020](bug-1020-a-wait-for-a-full-member-took-half-a-second.md), `open_bug_a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow`).
- [BUG-681](bug-681-a-head-without-the-bucket-uploads-nothing.md): a head that cannot reach the bucket keeps its lane, and uploads nothing (`open_bug_a_lane_is_uploaded_though_its_head_cannot_reach_the_bucket`).
- [BUG-1047](bug-1047-a-damaged-group-could-not-be-deleted.md), in part: a group that an accepted loss damaged can be deleted only in the region that wrote the lost records (`open_bug_a_damaged_group_can_be_deleted_in_any_region`).
- [BUG-340](bug-340-uploads-stalled-for-good.md), in part: a bucket's folder that 0.3.0 filled, or an S3 bucket at its quota, needs a little room from an operator (`open_bug_retention_frees_a_full_bucket_that_has_no_reserve`).
- [BUG-1595](bug-1595-an-accepted-loss-stopped-admission.md): after losses in several buckets were accepted, a region admitted no more remote entries (`open_bug_a_region_goes_on_admitting_after_any_accepted_losses`).
- From reading, with no test: a repair still refuses a bundle that ends beyond what is admitted, if it has no admitted entry (BUG-682).
- [BUG-685](bug-685-entries-waited-in-a-partial-split.md), in part: in a partial split, a node can hear half a second late that another region's lanes have moved (`open_bug_a_node_goes_on_pinging_…`).
- [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md), in part: a catch-up on full links can delay local delivery by half a second (`open_bug_a_catch_up_on_full_links_stalls_…`). The ordinary test of one seed passes by luck.
- [BUG-686](bug-686-a-heal-was-late-as-a-disk-filled.md): a region with no spare node gets no remote entries while one disk is full (`open_bug_a_heal_is_on_time_though_a_disk_is_full_…`).
- [BUG-1480](bug-1480-a-repair-waits-for-an-operator-after-a-trim-elsewhere.md): lost records are repaired from a region that has trimmed one of their shards only on an operator's word (`open_bug_a_shard_that_another_region_has_whole_is_repaired_without_an_operator`).
- A forwarded pull can send one window twice, if the gateway's usual source is a holder. That is from reading, and only wastes bytes.
- BUG-460: a trim of a topic behind a snapshot fails in a split. [No fix](bug-460-a-trim-behind-a-snapshot-waited-for-a-remote-link.md) can both trim then and spare a group that the region has not heard of (`open_bug_a_trim_behind_a_snapshot_succeeds_in_a_split`).
- BUG-483: in a cluster of several regions, a full disk cannot be freed by a trim behind a snapshot, only by a plain one ([why](bug-483-a-full-disk-cannot-hear-from-a-region.md), `open_bug_a_trim_behind_a_snapshot_frees_a_disk…`, `open_bug_a_trim_on_a_full_disk_goes…`).
- Bursts can make a disk of 24 MiB refuse appends at 14 MiB, until compaction frees the copies in its checkpoints. No test bounds for how long.
- A split that cuts off a flood in mid-flight delayed a local append for 0.57 s, in 1 of 500 seeds that were each given a flood. It has no script ([188](188-changed-fault-tests-reviewed.md)).
- [BUG-384](bug-384-small-requests-take-unbounded-time.md), in part: where cores are short, any token's flood of small reads cuts others' appends to a quarter, and changes some replica sets (`testing/open_bugs/bug_384.py`).
- [BUG-1083](bug-1083-a-forged-floor-stops-a-snapshot-name.md), in part: a forged record can stop trims behind its own snapshot name for good, and some stop its saves or loads (`open_bug_entries_are_trimmed_behind_a_snapshot_after_a_forged_floor`).
- [BUG-1084](bug-1084-an-unreadable-group-stops-other-topics-trims.md): any token's group keeps a token that may not read it from trimming behind snapshots (`open_bug_a_group_of_another_topic_does_not_stop_a_trim_behind_a_snapshot`).
- [BUG-1082](bug-1082-a-request-for-an-unknown-topic-is-retried-for-ever.md), in part: a trim that names a topic which does not exist is told to retry, and not why (`open_bug_a_trim_of_a_topic_that_does_not_exist_is_refused`).
- A node spends over 100 bytes of memory on each shard that has entries. One token's 1,000 topics can have a million shards, and a full catalogue ten million, which takes 1.5 GB. A trim may name all 1,024 possible shards of any topic that exists.
- Trimming a shard, or a topic's own retention, frees nothing in a bucket, since objects are never rewritten.
- BUG-331, in part: an overrule can destroy the backup while some head still runs 0.3.0. Only that release's code is involved, so it has no fix and no test.
- BUG-331, in part: a copy of an idle region's disks that is under a minute behind it, and is given write access, takes the bucket if the region is stopped or does not answer in 8 s. No fix exists. The region then says so and uploads nothing (`open_bug_a_copy_of_an_idle_regions_disks_leaves_its_bucket_alone`).
- A wrong bucket is taken for the region's if most nodes see it, and an operator has marked it or it is the first that a new region sees. So is a block-level or S3 copy that lacks nothing, if every node that answers sees it, or before an upgrade is finalized (BUG-332, `open_bug_nothing_is_evicted_to_a_copy_of_the_bucket_that_lacks_nothing`). What is evicted to it must later be copied
  to the true one by hand, and until then `status` calls that an old copy.
- Without retention, an archive's state and its manifests grow by about ten bytes for each generation in which an object ended.
- `a_lost_object_hides_no_replacement` now passes even without stand-ins, so it may no longer reach the case that it describes. Another test covers them.
- While an object's directory is lost, each read of its stand-in, or of the older objects that only it named, lists the stream's folder, and downloads a whole object.
- `dev` is healthy a moment before its regions have the settings that its flags ask for.
- [BUG-369](bug-369-queued-readers-starve.md), in part: many reads with an end can time out on disks of 0.5 MB/s (`open_bug_reads_end_well_from_very_slow_disks`).

## Missed targets

- The fixes since 0.3.0 [cost the main job about 7% more CPU](201-what-the-fixes-since-0.3.0-cost.md#the-release-at-c4280b30). Before them it cost what it did in 0.2: about 62,000 appends a second a core in three regions. 30,000 a second cost as much as a million.
- With no fault, the balancer goes on moving lanes on noisy machines, and each move delays remote delivery everywhere.
- Hundreds of narrow tails raise append p99 eightfold, and thousands of readers from bookmarks fall behind for good.
- Atomic appends, at 2% of the load, double or triple local delivery.
- The full load has run for only 45 s on this code, at a p99 of 160 ms. The README's and the documents' figures are 0.2's.
- A rebuild gets a quarter of the spare bandwidth, and a replay 6.6 million entries a second ([140](140-the-targets-for-history-measured.md)).
- On four cores, `dev` takes 3.5 minutes to build and the quick tests 7.

## Doubts

- These are from reading, and have no test: a region that joins after a trim gets it as one message of up to 15 MB (BUG-361).
  A stream that 0.3.0 repaired should now be evicted even if an abandoned upload ends at the same record (BUG-338, 1045).
- Each entry for a topic costs its head one lookup in a map of the topics. That has not been measured.
- A lane that missed the news of a topic asks the epoch lane when it first needs it. If it then coordinates an append to another lane's shard of that topic, the append waits for the epoch lane, though the shard may have entries.
- A node never evicts its newest extent of a stream, even as a former member. If several streams end in large entries, those could keep a disk of a few MiB full.
- Until a region has a retention, it keeps no room for the other regions' entries. If a split fills two regions' disks then, setting one frees nothing, and only larger disks help ([191](191-a-drain-counts-only-confirmed-copies.md)).
- In two audits at a load average above 100, local reads took 7 to 9 s, and one failed, while one link between regions was cut. A third, short of CPU at a load of 51, had one of 10 s in the same fault. The audit [then timed many HTTP requests as one](bug-306-the-audit-timed-many-http-reads-as-one.md), which may explain them, but their records are gone. In seven others at loads up to 62, none took over 0.36 s.
- At a load average of 200, all seven nodes of a region were called slow at once, and four lanes stayed a replica short.
- `status` is healthy, with no upload lag, until the scrub or a new head finds a lost object. It shows how long ago the scrub last went round, which a change of head forgets. A restore was refused for up to 25 s meanwhile, with a small bucket.
- Every replica now downloads what it evicts. Its cost in CPU and in append latency has not been measured, and those downloads are not paced.
- Eviction reads a stream's objects one after another, so a burst on disks full of tiny objects may fill them before they are freed.
- The scrub of a bucket reads 4 MB/s for each node, so it takes three days for each terabyte that a node's lanes have. A new head begins at a random place.
- A bucket that is emptied within a second of an eviction's read can take the region's last copy with it, as it can at any time after.
- A restored region can begin its oldest reads after entries that the backup still has, if they had expired in that region but not yet in the one that made the backup.
- A restore that is killed between its last write and its last words is complete, but running it again only says that a cluster is there.
- In the run that found BUG-206, the head's scrub missed the hidden records for a minute. Cached directories were the likely cause, and it now uses none, but that was not traced. Eight later runs were clean.
- No script shows that a disk must evict until a segment fits, and not only until appends resume (BUG-203). That was seen only on real disks of 1 GiB.
- A restore needs one of the two copies of each lane's newest manifest. Lost manifests are noticed within 5 s, and written again.
- A bucket that has any history cannot be removed, even while the disks have all of it.
- A former member's suspect end (`doubtful_end`) may be needless now that successions are saved. No script fails without it alone.
- Replays of one lane pick a replica at random, so twelve of them can take twice as long as an even spread would.
- A head whose link has always been slow, while the others' are fast, keeps its lane during a large entry: 1 MiB holds it for up to 8 s ([186](186-a-node-that-is-receiving-is-not-silent.md)).
- Every member of a group reads every heartbeat. 256 members in one process take about three cores, and over 30 s to join one by one.
- Each of a node's limits on clients' memory is fixed, and they add up to gigabytes: 256 HTTP followers of 1 MB entries took 2.1 GB, and 32 native connections that never read took 1.1 GB.
- HTTP has one thread, and processor time is not metered. Each step is bounded, but a token with 256 readers of costly records still slows other tokens' requests. So do 600 splits of the largest bookmarks at once, by 4 s in a debug build.

## Not checked

- The last audit checked 127 of the 128 [promises](../testing/audit/PROMISES.md) on the final code, and 14 of all 128 only in part. Its two changes to the harness were reviewed only by reading.
- With no processor time to spare, one of its runs was unhealthy before any fault, and one a minute after an S3 bucket was emptied. Heals took up to 12 s. Neither run failed so again, and none of this was traced.
- If one region's clocks are minutes apart, `status` reports that as lag, and is unhealthy while anything is written.
- In the audit before it, with no processor time to spare, three runs were unhealthy a minute after a fault. In a fourth, a full region took no appends for 90 s after a heal. None recurred in one more run each, and none was traced. But both regions that were full resumed together, as they would once the third had their 88 MB. That is about the pacer's floor of 1 MiB/s, to which a starved machine's delays would push it.
- The fix of BUG-1570 has had no review, and that of 1460 only a reading. No run of an attack has reached those of BUG-346's second part, 394, 461, 592, 610, 631, 641, 682, 1004, 1005, 1048, 1083 and 1181. Real reads ran beside new holes, but may not have met one (BUG-1184).
- Compacting by holes (BUG-366) has run on tmpfs and ext4, with kills, power cuts and rollbacks to 0.3.0, but only by hand. No test does that, and XFS and Btrfs have not been tried.
- The fixes of BUG-530 and 611, and of BUG-331's second part, 338, 371, 460, 570, 580, 590, 591, 622, 623, 630, 652, 470, 471, 481, 482, 484, 485, 490, 491, 493, 500, 510, 512, 520 and 521 were reviewed only by reading.
- Random seeds deliver only version 5's messages. Version 4's are encoded and decoded there, but only scripts act on them.
- With lookups of 100 ms, one heal took 17 s after the fix of BUG-362, at a load average near 90. It was not traced. Other runs took 0.3 to 1.1 s.
- Some checks were loosened after a failure, and still are ([BUG-307](bug-307-checks-were-loosened-after-failures.md)). Seeds time a heal after one node's fault or full disk only in a world of their own, under a light load. Among their other faults they stop timing, and they excuse floods.
- [The last checks](202-the-last-checks-of-0.4.0.md) ran fewer than the 50,000 seeds that were planned. The large model searches and most planted bugs ran before the last fixes.
- The audit of 0.3.0's final code found no wrong answer, but nine of its 14 runs missed a time, on a machine that was short of CPU. One local wait in a split took 10 s. Its times need a quiet machine
  ([results](../testing/audit/README.md#version-030)).
- In two of its runs, a heal delivered a few entries to one region and then none for over a second, while another was on time. That may be Sennit's fault, and the cause is not known.
- No test fails if a real node stops sending large pages in parts, or interleaves two cursors' parts on a real socket. The client sets no limit on a page that it puts together.
- In that audit, two of the 31 checks of `applications_retained` were stopped unfinished. Judging its 40 million deliveries takes over an hour.
- The Docker image has never been built, nor the Grafana dashboard loaded. The check of advisories and the build with the minimum Rust have not run for this version.
- Since 3175872, only [the main job at a sixth of its load](201-what-the-fixes-since-0.3.0-cost.md) has been benchmarked.
- Journal 133's gain is by calculation only, and the losing designs of 134 and 135 were never committed.
- The ledger's process test (in 0.3.0, so not by BUG-600), the S3 tests and a test of widening have each failed once on a machine with far more work than cores. Only the S3 failure has a likely cause.
- Random seeds give each region its settings once. Only scripts change them later. A one-off run of 1,200 seeds that changed retention about twice a second passed.
- A seed whose client or node spins never ends, and the simulator does not name it. Only BUG-290's script has a limit in real time.
- Seventeen bugs of medium or low severity have no test but a seed: BUG-110, 141, 143, 146, 148, 162, 165, 170 to 177, 179 and 682.
- The simulator now puts a harmed object back only if its last copy goes within about a second. No seed is known to fail by that rule alone: a planted late eviction failed 13 of 237 seeds, with it and without.
  Its check of a dropped tail was seen to catch a planted drop that the old one missed, but that script is not a test.
