# Journal

Each entry records one design decision: the problem and how we knew, what we tried with its figures, our wrong guesses, and what we chose.

## Start here: ten decisions

Read [the architecture](../docs/ARCHITECTURE.md) first, for the picture and the words. These ten entries then explain most of today's design.

1. **[Shards share lanes, and there is no sequencer.](00-the-first-design.md)** A lane commits once all of its replicas have fsynced, and servers, not clients, finish atomic appends.
2. **[Regions admit each other's epochs, whose numbers are Lamport clocks.](02-one-order-without-lists.md)** So causal order across all shards costs one number for each region, however large the backlog.
3. **[No disk is trusted to remember a promise.](01-members-are-runs.md)** A node that restarts is a new member, so an old or empty disk cannot lose an acknowledged entry.
4. **[All of a node's streams share one log.](04-one-log-per-node.md)** One write and one fsync serve every lane.
5. **[A busy node works in one fixed interval.](270-one-interval-for-all-lanes.md)** Messages and wake-ups cost more than entries do, so a few milliseconds of waiting save much of the CPU.
6. **[The client merges a read.](05-the-client-merges.md)** Servers hand over bytes without decoding them.
7. **[Each pair of nodes has one shipping window.](291-one-window-for-each-pair.md)** It replaced six controls on each stream, and sends a backlog oldest epoch first.
8. **[Old records stay where they were written.](98-the-range-map-is-what-disks-report.md)** A failover copies no history, and only deletion needs agreement.
9. **[Guards give compare-and-set.](93-guards-lock-lanes-in-order.md)** On that one feature, [consumer groups](109-one-tag-fences-a-group.md) and [state machines](118-an-update-settles-its-own-outcome.md) are libraries in the client.
10. **[The tests run the real server, and not a model of it.](21-checking-the-real-server.md)** The server is a pure state machine, so the model checker and [the simulator](24-what-the-simulator-may-break.md) can both drive it.

## Reading the rest

An entry opens with its date, its status or successor, the code that it concerns, and how to repeat its measurement. The code links back with `See journal/N`.
An entry describes the code of its day, and its figures are not updated. [The protocol](../docs/PROTOCOL.md) describes the present.

The numbers have gaps. Entries from 70 on belong to version 0.3, those from 201 on to 0.4, those from 205 on to 0.5, and those from 600 on to 0.7. [bugs.md](bugs.md) lists every bug that was found, [open.md](open.md) what is still open, [another page](open-from-earlier-releases.md) older doubts, and [test-runs.md](test-runs.md) the long runs of 0.2.

Older entries use earlier words:

| Then | Now | Then | Now |
|---|---|---|---|
| run, run id | boot id, or a record's chunk | slot, hold | reservation |
| birth | region UUID | decider | coordinator |
| links | epoch vector | witness | intact member |
| incarnation of the controller | controller epoch | hail | ping between regions |
| nudge | ack probe | planted bug | mutant |

## Order, atomic appends and retries

| | Entry | Status |
|---|---|---|
| 02 | [Epoch numbers are Lamport clocks, and stamps name their origin](02-one-order-without-lists.md) | In use |
| 03 | [A reservation has no payload, and deduplication is by client](03-payload-in-the-outcome.md) | In use |
| 94 | [Atomic agreement is batched by record, and followers do not decode it](94-agreement-is-batched-by-record.md) | In use |
| 715 | [A conditional append asks all of its lanes at once, and goes in order only if a tag is busy](715-guards-lock-all-lanes-at-once.md) | In use |
| 716 | [A guarded agreement allocates little, and still costs more than half of what it did](716-a-guarded-agreement-allocates-little.md) | In use |
| 717 | [A table keeps its busy rows open](717-busy-rows-stay-open.md) | In use |
| 93 | [Conditional appends lock their lanes in order, and lanes remember tags in a queue](93-guards-lock-lanes-in-order.md) | In use |
| 72 | [Idempotency keys live in one lane each, in immutable runs beside its state](72-keys-in-immutable-runs.md) | In use |
| 200 | [A lane's large tables stay encoded, in immutable pages](200-a-lanes-tables-are-paged.md) | In use |
| 73 | [A keyed append is never told "not appended"](73-a-keyed-append-is-never-refused.md) | In use |
| 225 | [Causes travel with contexts, and heads tell nobody](225-causes-travel-with-contexts.md) | In use |
| 227 | [A writer's name has an owner, and its lanes list its gaps](227-a-writers-name-has-an-owner.md) | In use |
| 236 | [A run is one of the client's own batches, and producers have a second table](236-runs-and-producers.md) | In use |
| 237 | [A barrier gives causal order to clients that carry no context](237-barriers.md) | In use |
| 616 | [Gaps after an overrule](616-gaps-after-an-overrule.md) | In use |

## Replication and failover

| | Entry | Status |
|---|---|---|
| 01 | [A member is one boot of a process, and the controller keeps no log on disk](01-members-are-runs.md) | In part: see [86](86-going-on-without-a-node.md), [98](98-the-range-map-is-what-disks-report.md) |
| 12 | [Fan-out, three fsyncs, one write and a runtime for each thread: four trade-offs, each built both ways](12-four-trade-offs.md) | In part: see [89](89-replicas-share-the-sending.md), [103](103-compact-only-where-it-pays.md) |
| 89 | [A lane's replicas share its sending](89-replicas-share-the-sending.md) | In use |
| 15 | [Repeated messages prolonged the stall after a failover](15-after-a-stall.md) | In use |
| 53 | [The failure timeout stays at 400 ms](53-how-long-to-wait.md) | In use |
| 67 | [A slow lane was mistaken for a failed one](67-slow-is-not-dead.md) | In part: see [88](88-one-scheduler.md) |
| 191 | [A drain counts only the copies that their holders confirm](191-a-drain-counts-only-confirmed-copies.md) | In use |
| 192 | [Each lane knows which topics exist](192-lanes-know-which-topics-exist.md) | In use |
| 186 | [A node that is receiving a large record is not silent](186-a-node-that-is-receiving-is-not-silent.md) | In use |
| 86 | [A region can go on without an excluded node](86-going-on-without-a-node.md) | In use |
| 87 | [A region detects that it has started on empty disks, or on old ones](87-restored-regions.md) | In use |
| 174 | [Histories are compared by ancestry, and never by number](174-histories-are-compared-by-ancestry.md) | In use |
| 76 | [Nodes save and pass on the addresses that they learn](76-nodes-save-and-pass-on-addresses.md) | In use |
| 120 | [A value is encoded at a version, and the cluster's version travels like a term](120-values-are-encoded-at-a-version.md) | In use |
| 181 | [Version 0.3 does not read the data of 0.1 or 0.2](181-no-upgrade-from-0.2.md) | In use |
| 215 | [A full member leaves its lanes, as a dead one does](215-a-full-member-leaves.md) | In use |
| 240 | [The process at a node's address is the node](240-the-process-at-the-address-is-the-node.md) | In use |

## Balance and slow nodes

| | Entry | Status |
|---|---|---|
| 13 | [Choosing the number of lanes, the epoch's length and the failure timeout](13-lanes-epochs-timeouts.md) | In part: see [133](133-origins-are-staggered.md) |
| 64 | [A failed node's load fell on one survivor](64-after-a-failure.md) | In part: see [98](98-the-range-map-is-what-disks-report.md) |
| 65 | [The balancer learned each machine's speed, and moved replicas early](65-machines-differ.md) | Succeeded by [98](98-the-range-map-is-what-disks-report.md), [99](99-slow-nodes-are-set-aside-and-probed.md) |
| 99 | [A slow node loses all its lanes, and probes decide when it returns](99-slow-nodes-are-set-aside-and-probed.md) | Corrected by [134](134-fewer-and-cheaper-moves.md) |
| 133 | [Each origin writes a shard in another lane](133-origins-are-staggered.md) | In use |
| 134 | [A slightly late node gets less work, and moves are made together](134-fewer-and-cheaper-moves.md) | Succeeded by [281](281-one-rule-ejects-a-slow-node.md) |
| 135 | [The first runs at full scale were limited by packets and by moves](135-first-runs-at-full-scale.md) | Open |
| 281 | [One rule ejects a very slow node, and only bytes move load](281-one-rule-ejects-a-slow-node.md) | In use |
| 370 | [Timeouts stretch while most nodes wait for a core](370-timeouts-stretch-in-a-starved-region.md) | In use |
| 372 | [A hot lane stays, and the others make room](372-a-hot-lane-stays.md) | In use |
| 950 | [Why placement never rested](950-why-placement-never-rested.md) | Measured |
| 951 | [Placement has a budget, and weights are only for a few weak nodes](951-placement-has-a-budget.md) | In use |

## Shipping between regions

| | Entry | Status |
|---|---|---|
| 51 | [One follower receives each remote region's records for its lane](51-gateways.md) | In use |
| 61 | [A backlog of small records is shipped in bundles](61-catching-up.md) | In part: see [88](88-one-scheduler.md) |
| 66 | [Retransmissions filled a slow link during a catch-up](66-full-links.md) | In part: see [88](88-one-scheduler.md) |
| 291 | [One shipping window for each pair of nodes](291-one-window-for-each-pair.md) | In use |
| 292 | [One table of paths](292-one-table-of-paths.md) | In use |
| 371 | [A lane's old feeds overlap its new ones](371-old-feeds-overlap-new-ones.md) | In use |
| 506 | [The balancer keeps still when a move would cost more than it gains](506-the-balancer-moves-less.md) | In use |
| 725 | [A machine gets load by what it can carry](725-weights.md) | In use |
| 791 | [A weak node stays relieved, and how many lanes it needs](791-a-weak-node-stays-relieved.md) | In use |
| 131 | [Live shipping is paced by the log's own time, and the pacer learns its noise](131-shipping-on-noisy-machines.md) | In use |
| 132 | [A connection between regions starts with a large receive window](132-cold-connections.md) | In use |
| 77 | [The origin measures lag, from times in its lanes' state](77-the-origin-measures-lag.md) | In use |
| 23 | [Each region leaves disk space for the other regions' backlogs](23-room-for-the-others.md) | In use |
| 740 | [Room for control records, and for the smallest region](740-room-for-control-and-for-the-smallest-region.md) | In use |
| 220 | [A region is drained before it is retired](220-a-region-is-drained-before-it-is-retired.md) | In use |
| 930 | [Where a heal waits](930-where-a-heal-waits.md) | Measured |
| 931 | [A backlog moves to an idle holder](931-a-backlog-moves-to-an-idle-holder.md) | In use |

## Overload, threads and the network

| | Entry | Status |
|---|---|---|
| 52 | [Six feedback loops turned overload into an outage](52-overload-must-not-feed-itself.md) | In part: see [88](88-one-scheduler.md), [98](98-the-range-map-is-what-disks-report.md) |
| 62 | [A client keeps a congestion window for each lane](62-the-front-door.md) | In use |
| 88 | [One delay-based scheduler replaces five feedback loops](88-one-scheduler.md) | Corrected by [131](131-shipping-on-noisy-machines.md) |
| 290 | [A backlog starts at full speed](290-a-backlog-starts-at-full-speed.md) | In use |
| 380 | [What limits a catch-up](380-what-limits-a-catch-up.md) | In part |
| 74 | [Tokens get max-min fair shares of a node, not quotas](74-fair-shares-not-quotas.md) | In use |
| 11 | [Thread wake-ups cost more than the appends did](11-rounds.md) | Succeeded by [91](91-batch-once-at-the-head.md), [92](92-the-engine-sends-until-it-is-busy.md) |
| 91 | [A busy node batches once, at the head](91-batch-once-at-the-head.md) | In part: see [270](270-one-interval-for-all-lanes.md) |
| 146 | [Atomic appends fill a batch interval by their count](146-atomic-appends-fill-a-batch-interval.md) | Succeeded by [270](270-one-interval-for-all-lanes.md) |
| 92 | [The protocol's thread sends for itself until it is busy](92-the-engine-sends-until-it-is-busy.md) | Succeeded by [264](264-threads-are-chosen-at-start-up.md) |
| 160 | [An idle server skips ticks, and its bulk links fall quiet](160-an-idle-server-skips-ticks.md) | In use |
| 161 | [The engine moves between threads, and its sockets stay](161-the-engine-moves-between-threads.md) | Succeeded by [264](264-threads-are-chosen-at-start-up.md) |
| 162 | [Clients aim for the group commit, which nodes align by the wall clock](162-clients-aim-for-the-group-commit.md) | In use |
| 40 | [Each network thread has its own runtime, and links detect their own failure](40-threads-and-links.md) | In part: see [90](90-striped-streams.md), [92](92-the-engine-sends-until-it-is-busy.md) |
| 14 | [Page faults caused the latency tail at 2 million appends a second](14-the-tail-was-fresh-memory.md) | In use |
| 90 | [A busy stream is striped over eight connections, below the protocol](90-striped-streams.md) | In use |
| 242 | [Clients find moved nodes, and name a lasting rejection](242-clients-find-moved-nodes-and-name-rejections.md) | In use |
| 243 | [A stalled log, and a shortage of files](243-a-stalled-log-and-a-shortage-of-files.md) | In use |
| 264 | [Threads are chosen at start-up](264-threads-are-chosen-at-start-up.md) | In part: see [353](353-a-busy-engine-has-its-own-thread.md) |
| 270 | [One interval for all lanes](270-one-interval-for-all-lanes.md) | In use |
| 271 | [Fewer empty records at a trickle](271-fewer-epochs-at-a-trickle.md) | In use |
| 353 | [A busy engine has its own thread](353-a-busy-engine-has-its-own-thread.md) | In use |
| 360 | [When replication overruns the turn](360-when-replication-overruns-the-turn.md) | In use |
| 450 | [Callers that wait for each answer](450-callers-that-wait-for-each-answer.md) | In use |
| 490 | [Atomic appends keep pace with batches](490-atomic-appends-keep-pace-with-batches.md) | In use |
| 491 | [Where an append's time goes](491-where-an-appends-time-goes.md) | In use |
| 492 | [A head prefetches a batch](492-a-head-prefetches-a-batch.md) | In use |
| 493 | [The cost of the SDK and the generator](493-the-cost-of-the-sdk-and-the-generator.md) | A measurement |
| 451 | [What new schedules showed of catch-ups](451-what-new-schedules-showed-of-catch-ups.md) | In use |
| 480 | [Credit ahead of the load](480-credit-ahead-of-the-load.md) | In use |
| 726 | [The start of a catch-up](726-the-start-of-a-catch-up.md) | In use |
| 800 | [The roofline of a catch-up](800-the-roofline-of-a-catch-up.md) | A measurement |
| 880 | [Following a catch-up's bottleneck](880-following-a-catch-ups-bottleneck.md) | A measurement |
| 481 | [A delay that is not our queue](481-a-delay-that-is-not-our-queue.md) | Not in use |
| 361 | [Where the protocol's time goes](361-where-the-protocols-time-goes.md) | In use |
| 495 | [The cost that does not follow the bytes](495-the-cost-that-does-not-follow-the-bytes.md) | In use |
| 500 | [What a byte meets between the socket and the disk](500-what-a-byte-meets.md) | In use |
| 280 | [A link measures itself, and keeps a fixed number of connections](280-a-link-measures-itself.md) | In use |
| 650 | [Sockets on short paths: no BBR, no striping, and fewer copies and grants](650-sockets-on-short-paths.md) | In use |
| 651 | [The relay stays, even among equally busy heads](651-the-relay-stays.md) | Not kept |
| 652 | [Background threads that give way gain nothing](652-background-threads-give-way.md) | Not kept |
| 656 | [Writing the log from the records](656-writing-the-log-in-place.md) | In use |
| 657 | [More spare segments, and records aligned in frames](657-spare-segments-and-aligned-frames.md) | Not kept |
| 662 | [A record summarizes its entries](662-a-record-summarizes-its-entries.md) | In use |
| 710 | [Compress once, at the head](710-compress-once-at-the-head.md) | In use |
| 720 | [Batching behind a node that lags](720-batching-behind-a-node-that-lags.md) | In use |
| 737 | [A lone entry is not held behind one batch](737-lone-entries-are-not-held.md) | In use |
| 721 | [A receipt stands for a ping](721-a-receipt-stands-for-a-ping.md) | In use |
| 722 | [Clients move between threads by load](722-clients-move-by-load.md) | In use |
| 780 | [Quotas](780-quotas.md) | In use |
| 781 | [Fair shares by cost](781-fair-shares-by-cost.md) | In use |
| 782 | [A surcharge on floods of reads](782-a-surcharge-on-floods-of-reads.md) | Not kept |
| 783 | [Overload in the seeds](783-overload-in-the-seeds.md) | In use |
| 891 | [Overload was compared with another mix's peak](891-overload-keeps-its-mix.md) | In use |
| 663 | [Larger drafts, and prefetching at the head](663-larger-drafts-and-prefetching-at-the-head.md) | Not kept |
| 960 | [Where the fleets' time goes](960-where-the-fleets-time-goes.md) | Measured |
| 961 | [An agreement's last step goes at once](961-the-last-step-goes-at-once.md) | In use |
| 962 | [A checkpoint stalls less](962-a-checkpoint-stalls-less.md) | In use |
| 963 | [Fewer wake-ups for the fleets](963-fewer-wake-ups-for-the-fleets.md) | In part |
| 970 | [Where the time goes before the speed work](970-where-the-time-goes-before-the-speed-work.md) | Measured |
| 971 | [The engine's thread keeps its rule](971-the-engines-thread-keeps-its-rule.md) | Not kept |
| 972 | [The main job on a real disk](972-the-main-job-on-a-real-disk.md) | Measured |
| 973 | [The figures after the speed work](973-the-figures-after-the-speed-work.md) | Measured |

## Reading

| | Entry | Status |
|---|---|---|
| 05 | [The client merges a read's streams](05-the-client-merges.md) | In use |
| 60 | [Reads stream their pages within a window, and do not read ahead on disk](60-reading-fast.md) | In part: see [96](96-tails-share-a-budget-of-writes.md), [102](102-packs.md) |
| 95 | [A replica sends a reader only what the region has admitted](95-readers-get-only-what-is-admitted.md) | In use |
| 96 | [Tails share a budget of writes, and replays stay off the protocol thread](96-tails-share-a-budget-of-writes.md) | In use |
| 107 | [Clients find where a read starts, with ordinary reads](107-clients-find-their-starts.md) | In use |
| 180 | [A read from the oldest entry holds back its first entries](180-a-read-from-the-oldest-gets-a-head-start.md) | In use |
| 235 | [Offsets come from a running total in each chunk](235-totals-and-offsets.md) | In use |
| 300 | [A short read takes one page of each stream](300-a-short-read-takes-one-page.md) | In use |
| 301 | [One subscription for each client and node](301-one-subscription-for-each-client-and-node.md) | In use |
| 390 | [Readers share their work by token, and drop out by shard](390-readers-share-work-and-drop-out-by-shard.md) | In part |
| 445 | [Why the readers' changes failed two scripts](445-why-the-readers-changes-failed-two-scripts.md) | In use |
| 510 | [What a poll costs](510-what-a-poll-costs.md) | In use |
| 511 | [Reads give way while cores are short](511-reads-give-way-while-cores-are-short.md) | Not kept |
| 512 | [A sweep of readers' number, width and clients](512-a-sweep-of-readers.md) | A measurement |
| 615 | [A lease on reads](615-a-lease-on-reads.md) | In use |
| 653 | [Pages as slices](653-pages-as-slices.md) | In use |
| 654 | [Heavy readers move to another thread](654-heavy-readers-move.md) | In use |
| 735 | [A poll takes two round trips](735-a-poll-takes-two-round-trips.md) | In use |
| 770 | [A poll's reads are spread over the nodes again](770-a-polls-reads-are-spread-again.md) | In use |
| 736 | [Updates leave out quiet streams](736-updates-leave-out-quiet-streams.md) | In use |
| 655 | [Prefetching in the SDK and the benchmark's tails](655-prefetching-in-the-sdk.md) | In use |

## Storage, history and repair

| | Entry | Status |
|---|---|---|
| 04 | [All of a node's streams share one log](04-one-log-per-node.md) | In use |
| 71 | [Compaction keeps a disk near the size of its log](71-compaction-keeps-disks-near-the-log.md) | Succeeded by [103](103-compact-only-where-it-pays.md) |
| 102 | [Packs are blocks of one stream, sorted by shard and compressed](102-packs.md) | In use |
| 103 | [A segment is compacted only where that pays](103-compact-only-where-it-pays.md) | In use |
| 885 | [What compaction costs, and what appends wait behind](885-what-appends-wait-behind.md) | In use |
| 940 | [What it costs to keep history](940-what-keeping-history-costs.md) | In use |
| 98 | [The range map is what the disks report, and only deletion needs agreement](98-the-range-map-is-what-disks-report.md) | In use |
| 75 | [A record is lost only when every possible holder says that it lacks it](75-when-a-record-is-lost.md) | In use |
| 222 | [What a review changed in the first fixes of the lasting stalls](222-finishing-the-fixes-of-lasting-stalls.md) | A review |

## Retention and trims

| | Entry | Status |
|---|---|---|
| 70 | [A lane commits its trim, and disks only follow it](70-a-lane-commits-its-trim.md) | In use |
| 100 | [The size horizon can lie inside an admission](100-the-size-horizon-enters-admissions.md) | In use |
| 114 | [A shard is trimmed by a cutoff, and its entries leave tombstones](114-trimmed-entries-leave-tombstones.md) | In use |
| 178 | [Retention and the bucket are committed in the region's log](178-settings-are-in-the-regions-log.md) | In use |
| 115 | [A topic's retention moves cutoffs, and holds back whole records on every lane](115-a-topics-retention-moves-cutoffs.md) | In use |
| 620 | [Retention takes only a prefix](620-retention-takes-only-a-prefix.md) | In use |
| 621 | [`oldest` fails rather than leave a hole](621-oldest-fails-rather-than-leave-a-hole.md) | In use |

## Object storage

| | Entry | Status |
|---|---|---|
| 111 | [A lane commits its objects, which form a Fenwick tree](111-a-lane-commits-its-objects.md) | Corrected by [170](170-the-bucket-is-a-holder-that-can-fail.md) |
| 112 | [A restore cuts every stream at an epoch, and copies it](112-a-restore-cuts-at-epochs.md) | Corrected by [113](113-a-backup-dates-its-trims.md) |
| 113 | [A backup dates its trims, so that a restore can leave out the later ones](113-a-backup-dates-its-trims.md) | Corrected by [171](171-a-restore-goes-on-to-the-last-point-before-a-loss.md) |
| 170 | [The bucket is a holder that can fail](170-the-bucket-is-a-holder-that-can-fail.md) | Corrected by [172](172-only-an-operator-marks-a-bucket.md) |
| 171 | [A restore goes on to the last point before a loss](171-a-restore-goes-on-to-the-last-point-before-a-loss.md) | In use |
| 172 | [Only an operator marks a bucket that had objects](172-only-an-operator-marks-a-bucket.md) | In use |
| 221 | [A region that was copied or moved leaves its bucket alone](221-a-copied-region-leaves-its-bucket-alone.md) | In use |
| 245 | [245. Deadlines and retries for a bucket's requests](245-bucket-deadlines.md) | In use |
| 330 | [A bucket's requests follow `upload_after`](330-what-a-bucket-costs.md) | In use |
| 331 | [A restore resumes by making the same objects again](331-resuming-a-restore.md) | In use |
| 332 | [A checkpoint's large states are written beside the log](332-states-beside-the-log.md) | In use |
| 340 | [The bucket's scrub goes round within a week](340-a-scrub-that-ends.md) | In use |
| 420 | [A new member fetches a large state before it joins](420-a-new-member-fetches-first.md) | In use |
| 421 | [Another region's trimmed copy is kept beside a loss](421-partial-copies.md) | In use |
| 422 | [One request for the region finds a rollback](422-one-request-finds-a-rollback.md) | In use |
| 505 | [What a bucket's checks can notice for their price](505-what-a-bucket-can-notice-for-its-price.md) | In use |
| 690 | [Objects are sorted by shard](690-objects-sorted-by-shard.md) | In use |
| 691 | [Objects that are mostly dead are rewritten](691-rewriting-objects.md) | In use |
| 692 | [A topic's lead bounds a search by timestamp](692-a-topics-lead.md) | In use |
| 830 | [An erasure replaces every file, and leaves blanks](830-erasure.md) | In use |

## Topics, groups and snapshots

| | Entry | Status |
|---|---|---|
| 105 | [The catalogue of topics is a log in the epoch lane, folded into its state](105-the-catalogue-is-in-the-epoch-lane.md) | In use |
| 179 | [The client checks that a topic's shard exists, and a guard covers a key's first shard too](179-the-client-checks-that-a-shard-exists.md) | In use |
| 106 | [The head logs an entry's time, and the client puts its key and headers in the payload](106-entry-times-are-in-the-runs.md) | In use |
| 109 | [One tag fences every member of a consumer group](109-one-tag-fences-a-group.md) | In use |
| 110 | [A group's places are merged across regions, and repeated in each plan](110-places-are-merged-and-repeated.md) | In use |
| 119 | [Deleting a group begins a new generation of it](119-deleting-a-group-begins-a-generation.md) | In use |
| 184 | [A group gets an atomic entry only on its home shard](184-an-atomic-entry-has-a-home-shard.md) | In use |
| 145 | [Groups' lag is in every scrape, and no scrape waits long for it](145-group-lag-is-in-every-scrape.md) | In use |
| 117 | [Each region has its own newest snapshot, which covers its floor](117-each-region-has-its-own-newest-snapshot.md) | In use |
| 118 | [An update settles an unknown outcome with its own guard](118-an-update-settles-its-own-outcome.md) | In use |
| 226 | [Programs name keys, and only the client turns them into shards](226-programs-name-keys.md) | In use |
| 230 | [A group works in one region, and a lease fences the old one](230-a-group-works-in-one-region.md) | In use |
| 238 | [New topics place keys by murmur2, and a topic can be lax](238-murmur2-and-lax-topics.md) | In use |
| 250 | [In a Kafka fetch, no partition waits for another](250-no-partition-waits-for-another.md) | In use |
| 255 | [Kafka's groups share one topic, whose records are a join](255-kafka-groups-share-one-topic.md) | In use |
| 310 | [Checking Kafka's clients, and checking the tests against Kafka](310-checking-kafka-clients.md) | In use |
| 311 | [Kafka's consumers share a window of encoded batches](311-consumers-share-a-window.md) | In use |
| 312 | [One barrier for each interval, and one request for each node](312-one-barrier-for-each-interval.md) | In use |
| 313 | [A Kafka group that has moved can be spared what it consumed](313-a-fetch-filter-after-a-move.md) | In use |
| 400 | [A Kafka consumer's replay comes in large pages](400-a-kafka-replay-in-large-pages.md) | In use |
| 401 | [A producer at its limit in flight does not make a node batch](401-a-producer-at-its-limit-does-not-make-a-node-batch.md) | In use |
| 402 | [Kafka's connections move between threads](402-kafka-connections-move-between-threads.md) | In use |
| 485 | [A broker that gathers its own runs](485-a-broker-that-gathers-its-own-runs.md) | Not in use |
| 486 | [Finding an offset takes a few counts](486-finding-an-offset-in-a-few-counts.md) | In use |
| 320 | [320: A group reads several topics, in classes of shards](320-a-group-reads-several-topics.md) | In use |
| 321 | [321: A reset begins a generation, and a skip is a record of its own](321-steering-a-group.md) | In use |
| 322 | [322: A batch's idempotency key becomes a key for each lane](322-a-batch-has-a-key-for-each-lane.md) | In use |
| 840 | [Thin clients for Java and Go](840-thin-clients.md) | In use |
| 810 | [What thin clients need of HTTP](810-what-thin-clients-need-of-http.md) | In use |
| 811 | [Reading only one key's entries](811-reading-one-key.md) | In use |
| 812 | [Thousands of followers over HTTP](812-thousands-of-http-followers.md) | In use |
| 813 | [HTTP's connections move between threads](813-http-connections-move-between-threads.md) | In use |
| 323 | [323: The next topic of a deleted one's name has another id](323-a-deleted-topics-successor-has-another-id.md) | In use |
| 324 | [324: A state machine's updates share their reads](324-updates-share-their-reads.md) | In use |
| 325 | [325: A large group has a leader, whose digests spare the others its log](325-a-large-group-has-a-leader.md) | In use |
| 326 | [326: A name or key that is used again carries nothing over by mistake](326-what-a-name-or-key-carries-over.md) | In use |
| 410 | [A raise is a fence at an epoch, which every record names](410-raising-a-count.md) | In use |
| 411 | [HTTP, groups and updates, measured in release builds](411-the-speed-of-http-and-groups.md) | Measurements |
| 600 | [Numberings of offsets](600-numberings-of-offsets.md) | In use |
| 605 | [Refusing a Kafka group its place](605-refusing-a-kafka-group-its-place.md) | In use |
| 820 | [Compressed batches for Kafka's consumers](820-compressed-batches-for-kafkas-consumers.md) | In use |
| 821 | [Provisional bookmarks for Kafka's commits](821-provisional-bookmarks.md) | In use |
| 822 | [Which of Kafka's configs and requests are accepted](822-which-kafka-configs-are-accepted.md) | In use |
| 610 | [One copy of an atomic entry is primary](610-one-copy-of-an-atomic-entry-is-primary.md) | In use |
| 630 | [A state machine declares which regions make its updates](630-a-state-machine-declares-its-regions.md) | In use |
| 980 | [A leader that lasts](980-a-leader-that-lasts.md) | In use |
| 981 | [A property of offsets and groups](981-a-property-of-offsets-and-groups.md) | In use |

## Security

| | Entry | Status |
|---|---|---|
| 41 | [A token's grants are inside it](41-grants-inside-the-token.md) | In use |
| 63 | [TLS costs up to a quarter more CPU](63-what-tls-costs.md) | A measurement |
| 68 | [P-384 handshakes slowed reconnection](68-the-dear-curve.md) | In use |
| 83 | [A URL means its first node's region, and never holds a token](83-urls-mean-the-first-nodes-region.md) | In use |
| 121 | [A node without tokens refuses web pages by Origin and Host](121-pages-are-refused-by-origin-and-host.md) | In use |
| 182 | [A client's input fails only its own request](182-a-clients-input-fails-only-its-request.md) | In use |
| 183 | [Whoever chooses what is deleted needs the grant to trim](183-whoever-chooses-a-deletion-needs-the-grant.md) | In use |
| 185 | [A snapshot's topic is marked in its id, and a retention has a version vector](185-snapshots-are-marked-and-retentions-have-a-version-vector.md) | In use |

## Tools, builds and documents

| | Entry | Status |
|---|---|---|
| 42 | [The Python SDK polls Rust futures on the calling thread](42-python-polls-its-own-futures.md) | In use |
| 97 | [The console finds causes by reading each region's tail, and only `dev` injects faults](97-the-console-reads-each-regions-tail.md) | In use |
| 158 | [Diagnostic lines and gauges change no seed and no format](158-diagnostics-do-not-change-seeds.md) | In use |
| 84 | [Keep `raft` unchanged, and replace three of its dependencies](84-raft-without-protobuf.md) | In use |
| 85 | [Optimise only what runs hot, and move long tests to CI](85-shorter-first-builds.md) | In use |
| 130 | [References are generated in a test, and the OpenAPI file stays hand-written](130-references-are-generated-in-a-test.md) | In use |
| 154 | [The code uses the field's words, and its modules are layered](154-names-and-layers.md) | In use |
| 205 | [Seams to rebuild on](205-seams-to-rebuild-on.md) | In use |
| 210 | [One version on the wire, and every format on disk](210-one-version-on-the-wire.md) | In use |
| 241 | [Every setting rolls, or is refused](241-every-setting-rolls-or-is-refused.md) | In use |
| 333 | [Renewals, and a chart whose pods have their nodes' names](333-renewals-and-the-chart.md) | In use |
| 455 | [The operator's pages and the protocol were rewritten](455-the-operators-pages-and-the-protocol.md) | In use |

## Testing

| | Entry | Status |
|---|---|---|
| 157 | [Invariants are numbered on one page, and asserted in production](157-invariants-are-numbered-and-asserted.md) | In use |
| 20 | [The checker finds causal violations as cycles in a graph](20-checking-causality-without-clocks.md) | In use |
| 21 | [The model checker searches the real server](21-checking-the-real-server.md) | In use |
| 22 | [Planted bugs show that the checks can fail](22-planted-bugs.md) | In use |
| 24 | [The simulator asks the disks what it may break, and judges servers by what they hold](24-what-the-simulator-may-break.md) | In use |
| 78 | [The simulator checks `status` against the true state](78-status-is-checked.md) | In use |
| 79 | [Scripts select messages by type, and fail if their fault never fired](79-scripts-prove-their-faults.md) | In use |
| 80 | [The operator's recipes run as faults, and a history says what must be kept](80-recipes-are-faults.md) | In use |
| 101 | [What each run of fresh simulator seeds found in 0.3](101-fresh-seeds-for-0.3.md) | A measurement |
| 187 | [Three of the four old seeds failed because lanes moved](187-the-four-old-seeds.md) | Open |
| 189 | [A client's reads share its link by fair queueing](189-a-clients-reads-share-its-link-fairly.md) | In use |
| 188 | [Of ten changes to fault tests, four had made a test weaker](188-changed-fault-tests-reviewed.md) | A review |
| 175 | [CI runs fixed seeds, in three stages](175-ci-runs-fixed-seeds-in-three-stages.md) | Replaced by 635 |
| 190 | [Of thirteen more changes to fault tests, three had made a test weaker](190-a-second-review-of-changed-fault-tests.md) | A review |
| 140 | [The targets for history, measured: rebuilds and replays are still short](140-the-targets-for-history-measured.md) |
| 30 | [Emulated links are TCP proxies](30-links-are-proxies.md) | In use |
| 81 | [Proxies and a disk layer reproduce full links and disks on one machine](81-limits-on-one-machine.md) | In use |
| 31 | [The benchmark checks every delivery by sequence numbers](31-checking-at-full-speed.md) | In use |
| 216 | [Tests that do not depend on luck](216-tests-that-do-not-depend-on-luck.md) | In use |
| 262 | [An independent check of groups](262-an-independent-check-of-groups.md) | A review |
| 260 | [Breaking the fixes of disks, buckets and retirement](260-breaking-the-fixes-of-disks-buckets-and-retirement.md) | A review |
| 261 | [An application's author reviews the fixes of wrong answers](261-an-applications-author-reviews-the-fixes.md) | A review |
| 263 | [The audit of 0.5](263-the-audit-of-0.5.md) | A review |
| 351 | [351: A review of the rewrites since 38cc8214, and of the fault tests that changed with them](351-a-review-of-the-rewrites-and-their-tests.md) | A review |
| 350 | [350: The audit after the rebuild](350-the-audit-after-the-rebuild.md) | A review |
| 352 | [Three servers a site](352-three-servers-a-site.md) | Measurements |
| 430 | [A parcel tracker, and raises, tried from outside](430-parcel-tracking-and-raises-from-outside.md) | A review |
| 435 | [The audit of raises, buckets, and what the last one left out](435-the-audit-of-raises-and-buckets.md) | A review |
| 465 | [How the audit grew](465-how-the-audit-grew.md) | A review |
| 466 | [The audit of Kafka's clients, power cuts and S3](466-the-audit-of-kafka-and-power-cuts.md) | A review |
| 540 | [What each Kafka client does with the codes that Produce can give](540-what-each-client-does-with-a-code.md) | A review |
| 541 | [What each Kafka client does with the codes of other requests than Produce](541-what-kafka-clients-do-with-other-codes.md) | A review |
| 515 | [A review of the speed work, and of the fixes beside it](515-a-review-of-the-speed-work.md) | A review |
| 750 | [Checks that had been loosened, and were restored](750-checks-that-were-restored.md) | A review |
| 520 | [The last audit of 0.5.0](520-the-last-audit-of-0.5.0.md) | A review |
| 635 | [CI runs its steps side by side](635-ci-runs-its-steps-side-by-side.md) | In use |
| 640 | [Mending the benchmark](640-mending-the-benchmark.md) | In use |
| 645 | [Repair leaves `ship`](645-repair-leaves-ship.md) | In use |
| 646 | [One interface for the layout](646-one-interface-for-the-layout.md) | In use |
| 670 | [Lanes that split: birth, the fence, and what waits](670-lanes-that-split.md) | In use |
| 671 | [Adding a region restarts no node](671-adding-a-region-without-restarts.md) | In use |
| 700 | [Sends with no copy](700-sends-with-no-copy.md) | In use |
| 701 | [The kernel's queue follows a connection's rate](701-the-send-queue-follows-the-rate.md) | In use |
| 702 | [Copies keep their fair share of the disk](702-copies-keep-their-fair-share.md) | Rejected |
| 703 | [The figures at 3 million a second, and the roofline](703-the-figures-at-three-million.md) | A measurement |
| 771 | [A thread whose reads are large does not pause](771-large-reads-do-not-pause.md) | In use |
| 772 | [Prefetching in the servers](772-prefetching-in-the-servers.md) | In use |
| 773 | [The long runs, a real disk, and Kafka's port](773-the-long-runs.md) | A measurement |
| 895 | [What stands between 3 million a second and the limit](895-what-stands-before-the-limit.md) | A measurement |
| 870 | [Where the time goes](870-where-the-time-goes.md) | A measurement |
| 871 | [The figures of 0.7.0](871-the-figures-of-0.7.md) | A measurement |
| 890 | [Where the time of Kafka's port goes](890-where-kafkas-port-spends.md) | A measurement |
| 680 | [Lanes that split: the handover, and the client](680-the-handover.md) | In use |
| 760 | [Seeds that overrule lanes as they split](760-seeds-that-overrule-lanes-as-they-split.md) | In use |
| 860 | [One family of rigs for the scripts on real processes](860-one-rig.md) | In use |
| 905 | [What releasing 0.7.0 checked](905-releasing-0.7.0.md) | A record |
| 648 | [An independent test of the fixes to overrules, leases, retention and appends](648-testing-the-native-fixes.md) | A review |
| 649 | [Breaking the fixes of offsets and Kafka's groups](649-breaking-the-fixes-of-offsets-and-groups.md) | A review |
| 900 | [An independent test of the last fixes before 0.7.0](900-an-independent-test-before-0.7.0.md) | A review |
| 910 | [The last audit of 0.7.0](910-the-last-audit-of-0.7.0.md) | A review |
| 911 | [New seeds, and a new salt](911-new-seeds-and-a-new-salt.md) | A record |
| 920 | [Independent tests of 0.7.0, and of the first fixes after it](920-independent-tests-of-the-first-fixes.md) | A review |
| 921 | [What the first fixes after 0.7.0 cost](921-what-the-first-fixes-cost.md) | Measured |
| 985 | [The leads of wrong answers](985-the-leads-of-wrong-answers.md) | A review |
| 990 | [Independent tests beside the speed work](990-independent-tests-beside-the-speed-work.md) | A review |
| 665 | [An independent test of the fast path, and of the new tests](665-testing-the-fast-path.md) | A review |
| 850 | [An independent test of ledgers over HTTP, erasure, compressed fetches and quotas](850-testing-ledgers-erasure-and-quotas.md) | A review |

## Baselines

| | Entry | Status |
|---|---|---|
| 10 | [Version 0.1.0's speed, as a baseline](10-baseline.md) | A measurement |
| 82 | [Version 0.2 on the model: the baseline for the new data path](82-version-0.2-on-the-model.md) | A measurement |
| 201 | [What the fixes since 0.3.0 cost the main job](201-what-the-fixes-since-0.3.0-cost.md) | A measurement |
| 202 | [What the last checks of 0.4.0 found](202-the-last-checks-of-0.4.0.md) | A measurement |
| 206 | [What the fixes since 0.4.0 cost the main job](206-what-the-fixes-since-0.4.0-cost.md) | A measurement |
| 460 | [The figures of version 0.2](460-the-figures-of-0.2.md) | A measurement |
| 461 | [The figures of version 0.5 on one machine](461-the-figures-of-0.5.md) | A measurement |
| 470 | [The full load on separate machines](470-the-full-load-on-separate-machines.md) | A measurement |
| 790 | [The full load on separate, unequal machines](790-the-full-load-on-unequal-machines.md) | A measurement |
| 875 | [Where the time goes on 81 machines](875-where-the-time-goes-on-81-machines.md) | A measurement |
| 475 | [What the last review of 0.5.0 found](475-the-last-review-of-0.5.0.md) | A measurement |
| 525 | [The last figures of version 0.5](525-the-last-figures-of-0.5.md) | A measurement |
| 530 | [The first fixes after 0.5.0](530-the-first-fixes-after-0.5.0.md) | A measurement |
| 531 | [The second fixes after 0.5.0](531-the-second-fixes-after-0.5.0.md) | A measurement |
| 548 | [Seeds that restore, add and retire regions, and seeds that damage each replica](548-seeds-of-lifetimes-and-damage.md) | In use |
| 532 | [The promises on c9b71d10](532-the-promises-on-c9b71d10.md) | A measurement |
| 533 | [The third fixes after 0.5.0](533-the-third-fixes-after-0.5.0.md) | A measurement |
| 534 | [The promises on c2456e7c](534-the-promises-on-c2456e7c.md) | A measurement |
| 535 | [The last fixes of 0.6.0](535-the-last-fixes-of-0.6.0.md) | A measurement |
| 536 | [The last check of 0.6.0](536-the-last-check-of-0.6.0.md) | A measurement |
| 550 | [Every request at its largest](550-every-request-at-its-largest.md) | A measurement |
| 560 | [Restless programs in several regions](560-restless-programs-in-several-regions.md) | A measurement |
| 576 | [The failures under salt 1311](576-the-failures-under-salt-1311.md) | A measurement |
| 660 | [The real disk](660-the-real-disk.md) | A measurement |
| 661 | [The figures of the fast path's first steps](661-the-figures-of-the-fast-path.md) | A measurement |
| 745 | [A check of splits, compression, guards and freeing](745-a-check-of-splits-compression-guards-and-freeing.md) | A measurement |
