# Journal

One file for each key design decision: what the problem was and how we knew, what we tried, and why we chose what we
chose, wrong guesses included. [bugs.md](bugs.md) lists every bug that testing found, and [test-runs.md](test-runs.md) the long runs of 0.2.

"The first design" is the one that we started from. It had been modelled and attacked on paper, but not built. Where
Sennit differs from it, the entry says so.

| | |
|---|---|
| 01 | [A member is a run of a process, and the controller has no disk](01-members-are-runs.md) |
| 02 | [Epoch numbers are Lamport clocks, and stamps name their origin](02-one-order-without-lists.md) |
| 03 | [A slot has no payload, and receipts belong to clients](03-payload-in-the-outcome.md) |
| 04 | [One log per node](04-one-log-per-node.md) |
| 05 | [The client merges](05-the-client-merges.md) |
| 10 | [The baseline: v0.1.0](10-baseline.md) |
| 11 | [Wake-ups, not work, were the cost](11-rounds.md) |
| 12 | [Four trade-offs, each built both ways](12-four-trade-offs.md) |
| 13 | [How many lanes, how long an epoch, how long to wait](13-lanes-epochs-timeouts.md) |
| 14 | [The tail was fresh memory, and what else we tried for 3 million a second](14-the-tail-was-fresh-memory.md) |
| 15 | [After a stall, say nothing twice](15-after-a-stall.md) |
| 20 | [Checking causality without vector clocks](20-checking-causality-without-clocks.md) |
| 21 | [The model is the server](21-checking-the-real-server.md) |
| 22 | [Can the checks fail?](22-planted-bugs.md) |
| 23 | [Room for the others](23-room-for-the-others.md) |
| 24 | [The simulator asks the disks what it may break, and judges servers by what they hold](24-what-the-simulator-may-break.md) |
| 30 | [Emulated links are TCP proxies](30-links-are-proxies.md) |
| 31 | [Checking every delivery at full speed](31-checking-at-full-speed.md) |
| 40 | [A runtime for each thread, and links that do not trust TCP](40-threads-and-links.md) |
| 41 | [A token's grants are inside it](41-grants-inside-the-token.md) |
| 42 | [Python polls its own futures](42-python-polls-its-own-futures.md) |
| 51 | [Each origin enters a lane by its own gateway](51-gateways.md) |
| 52 | [Overload must not feed itself](52-overload-must-not-feed-itself.md) |
| 53 | [How long to wait for a silent node](53-how-long-to-wait.md) |
| 60 | [Reading fast](60-reading-fast.md) |
| 61 | [Catching up](61-catching-up.md) |
| 62 | [The front door](62-the-front-door.md) |
| 63 | [What TLS costs](63-what-tls-costs.md) |
| 64 | [The failover was quick, and what followed was not](64-after-a-failure.md) |
| 65 | [Machines differ](65-machines-differ.md) |
| 66 | [Catching up through a full link](66-full-links.md) |
| 67 | [A slow lane is not a dead one](67-slow-is-not-dead.md) |
| 68 | [The late heals were a dear curve](68-the-dear-curve.md) |
| 70 | [A lane commits its trim, and disks only follow it](70-a-lane-commits-its-trim.md) |
| 71 | [Compaction keeps a disk near the size of its log](71-compaction-keeps-disks-near-the-log.md) |
| 72 | [Idempotency keys live in one lane each, in immutable runs beside its state](72-keys-in-immutable-runs.md) |
| 73 | [A keyed append is never told "not appended"](73-a-keyed-append-is-never-refused.md) |
| 74 | [Tokens get max-min fair shares of a node, not quotas](74-fair-shares-not-quotas.md) |
| 75 | [A record is lost only when every possible holder says that it lacks it](75-when-a-record-is-lost.md) |
| 76 | [Nodes save and pass on the addresses that they learn](76-nodes-save-and-pass-on-addresses.md) |
| 77 | [The origin measures lag, from times in its lanes' state](77-the-origin-measures-lag.md) |
| 78 | [`status` is checked against facts that no report gives](78-status-is-checked.md) |
| 79 | [Scripts select messages by type, and fail if their fault never fired](79-scripts-prove-their-faults.md) |
| 80 | [The operator's recipes run as faults, and a history says what must be kept](80-recipes-are-faults.md) |
| 81 | [Proxies and a disk layer reproduce full links and disks on one machine](81-limits-on-one-machine.md) |
| 82 | [Version 0.2 on the model: the baseline for the new data path](82-version-0.2-on-the-model.md) |
| 83 | [A URL means its first node's region, and never holds a token](83-urls-mean-the-first-nodes-region.md) |
| 84 | [Keep `raft` unchanged, and replace three of its dependencies](84-raft-without-protobuf.md) |
| 85 | [Optimise only what runs hot, and move long tests to CI](85-shorter-first-builds.md) |
| 86 | [Going on without a node, and what cannot be done safely](86-going-on-without-a-node.md) |
| 87 | [Regions that start on empty disks, or on old ones](87-restored-regions.md) |
| 88 | [One delay-based scheduler replaces five feedback loops](88-one-scheduler.md) |
| 89 | [A lane's replicas share its sending](89-replicas-share-the-sending.md) |
| 90 | [A busy stream is striped over eight connections, below the protocol](90-striped-streams.md) |
| 91 | [A busy node batches once, at the head](91-batch-once-at-the-head.md) |
| 92 | [The protocol's thread sends for itself until it is busy](92-the-engine-sends-until-it-is-busy.md) |
| 93 | [Conditional appends lock their lanes in order, and lanes remember tags in a queue](93-guards-lock-lanes-in-order.md) |
| 94 | [Atomic agreement is batched by record, and followers do not decode it](94-agreement-is-batched-by-record.md) |
| 95 | [A replica sends a reader only what the region has admitted](95-readers-get-only-what-is-admitted.md) |
| 96 | [Tails share a budget of writes, and replays stay off the protocol thread](96-tails-share-a-budget-of-writes.md) |
| 97 | [The console finds causes by reading each region's tail, and only `dev` injects faults](97-the-console-reads-each-regions-tail.md) |
| 98 | [The range map is what the disks report, and only deletion needs agreement](98-the-range-map-is-what-disks-report.md) |
| 99 | [A slow node loses all its lanes, and probes decide when it returns](99-slow-nodes-are-set-aside-and-probed.md) |
| 100 | [The size horizon can lie inside an admission](100-the-size-horizon-enters-admissions.md) |
| 102 | [Packs are blocks of one stream, sorted by shard and compressed](102-packs.md) |
| 103 | [A segment is compacted only where that pays](103-compact-only-where-it-pays.md) |
| 105 | [The catalogue of topics is a log in the epoch lane, folded into its state](105-the-catalogue-is-in-the-epoch-lane.md) |
| 106 | [An entry's time is the head's, in its run; its key and headers are the client's, in its payload](106-entry-times-are-in-the-runs.md) |
| 107 | [Clients find where a read starts, with ordinary reads](107-clients-find-their-starts.md) |
| 101 | [Fresh seeds for 0.3: what each run found](101-fresh-seeds-for-0.3.md) |
| 109 | [One tag fences every member of a consumer group](109-one-tag-fences-a-group.md) |
| 110 | [A group's places are merged across regions, and repeated in each plan](110-places-are-merged-and-repeated.md) |
| 114 | [A shard is trimmed by a cutoff, and its entries leave tombstones](114-trimmed-entries-leave-tombstones.md) |
| 115 | [A topic's retention moves cutoffs, and holds back whole records on every lane](115-a-topics-retention-moves-cutoffs.md) |
| 117 | [Each region has its own newest snapshot, which covers its floor](117-each-region-has-its-own-newest-snapshot.md) |
| 118 | [An update settles an unknown outcome with its own guard](118-an-update-settles-its-own-outcome.md) |
| 119 | [Deleting a group begins a new generation of it](119-deleting-a-group-begins-a-generation.md) |
| 130 | [References are generated in a test, and the OpenAPI file stays hand-written](130-references-are-generated-in-a-test.md) |
| 131 | [Live shipping is paced by the log's own time, and the pacer learns its noise](131-shipping-on-noisy-machines.md) |
| 132 | [A connection between regions starts with a large receive window](132-cold-connections.md) |
| 133 | [Each origin writes a shard in another lane](133-origins-are-staggered.md) |
| 134 | [A slightly late node gets less work, and moves are made together](134-fewer-and-cheaper-moves.md) |
| 154 | [The code uses the field's words, and its modules are layered](154-names-and-layers.md) |
| 120 | [A value is encoded at a version, and the cluster's version travels like a term](120-values-are-encoded-at-a-version.md) |
| 121 | [A node without tokens refuses web pages by Origin and Host](121-pages-are-refused-by-origin-and-host.md) |
| 111 | [A lane commits its objects, which form a Fenwick tree](111-a-lane-commits-its-objects.md) |
| 112 | [A restore cuts every stream at an epoch, and copies it](112-a-restore-cuts-at-epochs.md) |
| 145 | [Groups' lag is in every scrape, and no scrape waits long for it](145-group-lag-is-in-every-scrape.md) |
| 113 | [A backup dates its trims, so that a restore can leave out the later ones](113-a-backup-dates-its-trims.md) |
| 146 | [Atomic appends fill a batch interval by their count](146-atomic-appends-fill-a-batch-interval.md) |
