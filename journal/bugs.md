# Bugs

What was wrong, how it was found, how it was fixed, and what tests it. To add one, [give it a file](../CONTRIBUTING.md#fixing-a-bug).

| Severity | It could |
|---|---|
| critical | Lose or duplicate an entry, or give an application a wrong answer |
| high | Stop a lane, a region or a reader, leave data short of its copies for long, or let in an attacker |
| medium | Make something late or slow, or mislead an operator |
| low | Waste a little, or be untidy |
| test | Make a test fail although Sennit was right |

Some bugs had an earlier label, such as S12, which commit messages and [entry 101](101-fresh-seeds-for-0.3.md) use. Those are not the [invariants](../docs/PROTOCOL.md) with like numbers.
A seed is a weak test, because [any change to the code changes what it does](24-what-the-simulator-may-break.md#what-did-not-work). "Planted 135" and "mutant 135" mean the patch in
[testing/mutants/](../testing/mutants) that puts the bug back. The severities and tests of the first 79 were added later, from their descriptions.

## Bugs with files of their own

<!-- generated: index of bugs -->

| Bug | Severity | Status | What was wrong |
|---|---|---|---|
| [303](bug-303-the-widening-tests-relay-stopped-with-its-thread.md) | test | **open** | The widening tests' relay stopped whenever the test's thread was busy |
| [304](bug-304-a-starved-proxy-ran-out-of-files.md) | test | fixed | A starved proxy took on calls faster than it carried them, and ran out of files |
| [305](bug-305-tests-shared-addresses-by-chance.md) | test | **open** | Tests shared addresses and ports by chance |
| [306](bug-306-the-audit-timed-many-http-reads-as-one.md) | test | fixed | The audit timed many HTTP reads as one wait |
| [307](bug-307-checks-were-loosened-after-failures.md) | test | **open** | Checks were loosened after they failed |
| [308](bug-308-untrue-statements.md) | medium | fixed | The documents of 0.3.0 made untrue statements |
| [309](bug-309-a-rejoining-node-reported-a-copy-that-it-had-released.md) | medium | fixed | A node that rejoined a lane reported a copy that it had released |
| [311](bug-311-a-new-region-deleted-a-forever-topic.md) | high | fixed | A new region deleted a `forever` topic's old entries |
| [312](bug-312-a-longer-retention-came-too-late.md) | high | fixed | A topic that was made `forever` in a split lost its entries at the heal |
| [313](bug-313-a-new-age-deleted-at-once.md) | high | fixed | A topic's new age deleted at once if another topic had that age |
| [314](bug-314-an-overrule-brought-back-an-old-retention.md) | high | fixed | Overruling the epoch lane brought back an old retention |
| [315](bug-315-a-trim-behind-a-snapshot-passed-groups.md) | critical | fixed | A trim behind a snapshot deleted entries that a group had yet to process |
| [316](bug-316-a-snapshot-could-not-be-decoded.md) | critical | fixed | A state machine trimmed behind a snapshot that it could not decode |
| [317](bug-317-the-guides-counter-lost-orders.md) | critical | fixed | The guide's counter lost orders in a long outage |
| [318](bug-318-a-member-did-not-go-back-after-its-own-errors.md) | critical | fixed | A member did not go back after some of its own errors |
| [319](bug-319-ctrl-c-dropped-a-batch.md) | critical | fixed | Ctrl-C in a Python read dropped a whole batch |
| [320](bug-320-a-node-destroys-its-own-good-copy.md) | high | fixed | A node destroyed its own good copy for a passing read error or a full disk |
| [321](bug-321-holders-vouched-without-reading.md) | medium | fixed | The only intact copy was released for three damaged ones |
| [331](bug-331-a-region-destroyed-a-backup-newer-than-its-disks.md) | critical | fixed | A region destroyed a backup that was newer than its disks |
| [332](bug-332-the-marker-did-not-identify-a-bucket.md) | critical | fixed | The marker did not identify a bucket |
| [333](bug-333-a-change-of-bucket-was-believed.md) | critical | fixed | A change of bucket was believed |
| [334](bug-334-snapshots-and-groups-are-unusable-after-a-restore.md) | critical | fixed | Snapshots and groups were often unusable after a restore |
| [335](bug-335-an-emptied-bucket-is-not-refilled-past-a-trim.md) | critical | fixed | An emptied bucket was not refilled from a region that had trimmed anything |
| [336](bug-336-one-lost-object-ends-all-backups.md) | critical | fixed | One object that nothing could repair ended all backups |
| [337](bug-337-status-was-healthy-while-the-backup-was-broken.md) | high | fixed | `status` was healthy while the backup was broken |
| [338](bug-338-a-repair-stopped-eviction-for-good.md) | high | fixed | A repair of the bucket stopped that stream's eviction for good |
| [339](bug-339-a-restore-chose-the-empty-life.md) | high | fixed | A restore chose the new, empty life of a region |
| [340](bug-340-uploads-stalled-for-good.md) | medium | **open** | Uploads stalled for good after a late new bucket, or a full one |
| [341](bug-341-a-raised-count-of-shards-breaks-guards.md) | critical | fixed | A raised count of shards broke guards and a key's order |
| [342](bug-342-a-context-file-lacks-what-was-seen.md) | high | fixed | A `--context` file lacked what its holder had seen |
| [343](bug-343-append-says-not-appended-after-appending.md) | high | fixed | `sennit append` exited with "not appended" after appending |
| [344](bug-344-an-update-swallowed-a-failure-of-apply.md) | high | fixed | `update` swallowed an exception from `apply` |
| [345](bug-345-a-key-is-changed-and-oldest-is-not-resumed.md) | medium | fixed | HTTP changed a key in silence, and a read from `oldest` could not be resumed |
| [346](bug-346-a-read-from-a-time-skipped-entries.md) | medium | fixed | A read from a time skipped entries after a failover to a slower clock |
| [347](bug-347-commands-claim-success.md) | medium | fixed | Four `admin` commands claimed what they had not done |
| [348](bug-348-a-retry-under-a-chosen-key-duplicates.md) | critical | fixed | A retry under a key of the caller's choosing duplicated |
| [349](bug-349-a-member-gets-an-effect-before-its-cause.md) | critical | fixed | A group's member gets an effect before its cause |
| [350](bug-350-torn-disk-snapshots-are-called-healthy.md) | critical | fixed | Disk snapshots of different moments give a torn region that calls itself healthy |
| [351](bug-351-a-dead-clients-append-was-made-late.md) | high | fixed | A dead client's append was made 10 s after its death |
| [361](bug-361-a-full-lane-state-stalls-the-region.md) | high | **open** | A region that had seen many writers failed over again and again |
| [362](bug-362-slow-lookups-held-up-every-dial.md) | high | fixed | With host names in the cluster file, a split could take a region down, or never heal |
| [363](bug-363-one-cut-node-stopped-all-remote-entries.md) | high | fixed | One node that could not reach the other regions stopped every remote entry into its own |
| [364](bug-364-a-living-controller-was-discarded.md) | high | fixed | One small fault could leave a region without a controller |
| [365](bug-365-timeouts-ignored-failure-timeout.md) | high | fixed | With a `failure_timeout` of 2 s or more, a member that could not join was never dropped |
| [366](bug-366-a-small-full-disk-never-resumes.md) | high | **open** | A small disk that had filled never resumed after a trim |
| [367](bug-367-a-forked-child-hung.md) | high | fixed | A forked Python child could hang for ever |
| [368](bug-368-an-http-member-got-only-empty-batches.md) | high | fixed | An HTTP member that had gone back got only empty batches |
| [369](bug-369-queued-readers-starve.md) | high | fixed | Many readers from bookmarks starved |
| [370](bug-370-large-entries-and-full-disks-move-lanes.md) | high | fixed | Large entries and nearly full disks moved lanes needlessly |
| [371](bug-371-a-panic-in-a-clients-task-hangs-its-calls.md) | medium | fixed | After a panic in one of a client's tasks, its calls waited out their timeouts |
| [381](bug-381-a-revocation-is-lost.md) | high | fixed | `sennit token revoke` was undone by another command |
| [382](bug-382-a-refused-request-takes-gigabytes.md) | high | fixed | A token with no grants took gigabytes with requests that were refused |
| [383](bug-383-a-follower-holds-hundreds-of-megabytes.md) | high | fixed | An HTTP follower held 150 MB that no pool counted, and outlived its token |
| [384](bug-384-small-requests-take-unbounded-time.md) | high | **open** | Small requests took unbounded time |
| [385](bug-385-a-strangers-group-stopped-a-trim.md) | high | fixed | A stranger's group stopped an administrator's trim |
| [386](bug-386-each-trim-logged-every-shard.md) | medium | **open** | One token's million shards halved everybody's retention |
| [387](bug-387-ten-tokens-fill-the-catalogue.md) | high | fixed | Ten tokens filled the catalogue |
| [388](bug-388-a-groups-log-could-be-given-an-age.md) | medium | fixed | A token without `--trim` could give a group's log an age |
| [391](bug-391-a-slow-link-was-worse-than-a-dead-one.md) | medium | fixed | A slow link held up two regions whose own link was fast |
| [392](bug-392-one-lane-catches-up-at-a-fixed-speed.md) | medium | fixed | One lane caught up at 215 MB/s, whatever the hardware |
| [393](bug-393-the-pacer-takes-jitter-for-congestion.md) | medium | fixed | The pacer took jitter for congestion |
| [394](bug-394-a-heal-is-late-if-a-node-goes-silent.md) | medium | fixed | A heal missed its second if a node went silent as the link returned |
| [395](bug-395-a-thin-link-filled-with-queued-credit.md) | medium | fixed | A catch-up queued seconds of records on a thin link, and restarts wasted them |
| [396](bug-396-appends-can-stop-in-a-split-or-without-two-nodes.md) | high | closed | Appends can stop in a long split, or when two of four nodes crash |
| [397](bug-397-a-catch-up-paused-once.md) | medium | fixed | A catch-up paused for 12 s, once |
| [400](bug-400-a-new-variant-was-read-under-an-old-label.md) | low | fixed | A variant of version 5 was decoded in a message of version 4 |
| [410](bug-410-a-member-ended-early.md) | high | fixed | A member with an end could stop before it, after a commit whose outcome was unknown |
| [460](bug-460-a-trim-behind-a-snapshot-waited-for-a-remote-link.md) | low | closed | A trim behind a snapshot waited for a remote link |
| [461](bug-461-heals-over-thin-links-are-late.md) | medium | fixed | Heals over thin links missed their second |
| [470](bug-470-a-retired-region-acknowledged-appends.md) | high | fixed | A retired region acknowledged appends that no other region would get |
| [471](bug-471-a-passing-read-error-stranded-a-node.md) | medium | fixed | A read error that passed could leave a node down for good |
| [480](bug-480-a-trim-on-a-full-disk-passed-a-group.md) | high | fixed | A trim behind a snapshot on a full disk passed a group beyond a split |
| [481](bug-481-a-trim-passed-an-expired-groups-last-plan.md) | medium | fixed | A trim behind a snapshot passed an expired group that could still go on |
| [482](bug-482-python-hid-a-blocked-trim.md) | medium | fixed | A Python state machine stopped trimming in silence |
| [483](bug-483-a-full-disk-cannot-hear-from-a-region.md) | medium | **open** | A trim behind a snapshot cannot free a full disk if there is another region |
| [484](bug-484-a-put-back-read-hid-a-timeout.md) | medium | fixed | A Python member's interrupted read hid a later timeout of its client |
| [485](bug-485-an-interrupted-write-was-repeated.md) | medium | fixed | A Python snapshot could be finished after an interrupted write |
| [490](bug-490-the-loss-of-the-newest-object-went-unnoticed.md) | high | fixed | The loss of the newest object went unnoticed |
| [491](bug-491-a-copy-from-before-an-upgrade-was-taken-for-the-bucket.md) | critical | fixed | A copy from before an upgrade was taken for the bucket |
| [492](bug-492-a-good-verdict-outlived-an-overrule.md) | high | fixed | A good verdict on the bucket outlived an overrule |
| [493](bug-493-a-restore-mixed-the-lanes-of-two-histories.md) | high | fixed | A restore mixed the lanes of two histories |
| [500](bug-500-entries-went-after-a-longer-retention-was-acknowledged.md) | medium | fixed | Entries still went after a longer retention was acknowledged |
| [501](bug-501-a-new-region-outlived-those-that-knew-its-topics.md) | medium | fixed | A new region deleted a `forever` topic once the old regions were retired |
| [502](bug-502-a-full-disk-waited-for-a-topic-that-it-could-not-copy.md) | medium | fixed | Retention could not free a full disk once another region had created or changed a topic |
| [503](bug-503-a-test-of-retain-bytes-assumed-small-records.md) | low | fixed | A test of `retain_bytes` assumed records of 16 entries at most |
| [504](bug-504-two-losses-before-an-upgrade-is-finalized.md) | medium | fixed | Two changes of retention lost entries until an upgrade was finalized |
| [510](bug-510-detours-filled-a-thin-link-with-repeats.md) | medium | fixed | Detours filled a region's own thin link with repeats |
| [511](bug-511-a-long-round-trip-was-taken-for-a-queue.md) | low | fixed | A long round trip was taken for a queue |
| [512](bug-512-a-stopped-node-passed-for-a-hung-one.md) | low | fixed | `admin exclude` took a stopped node for one whose disk hangs |
| [520](bug-520-repeated-parts-multiplied.md) | medium | fixed | Repeated parts of a catch-up multiplied |
| [521](bug-521-each-append-decoded-thousands-of-receipts.md) | medium | fixed | Each append could decode and encode thousands of receipts |
| [522](bug-522-a-long-catch-up-never-ends.md) | high | fixed | A catch-up that took over 8 s began again for ever |
| [530](bug-530-a-trim-on-a-full-disk-trusted-a-late-offer.md) | high | fixed | A trim on a full disk trusted a late offer, and passed a group |
| [531](bug-531-a-corrected-retention-still-deleted-in-another-region.md) | high | fixed | A retention that had been corrected still deleted in another region |
| [532](bug-532-a-new-region-trusted-one-that-lacked-the-topics.md) | medium | fixed | A new region trusted one that still lacked the topics |
| [550](bug-550-a-loss-that-was-never-shipped-blocks-shipping.md) | high | fixed | A loss that was never shipped blocked shipping |
| [570](bug-570-a-retired-region-forgot-it-at-a-restart.md) | medium | fixed | A retired region forgot it at a restart |
| [580](bug-580-a-node-was-blamed-for-writing-states.md) | high | fixed | A node was blamed for the time that it took to write large states |
| [590](bug-590-a-first-trim-counted-a-region-that-lacked-the-topics.md) | medium | fixed | A region's first trim counted one that still lacked the topics |
| [591](bug-591-slow-syncs-kept-surplus-copies.md) | low | fixed | Slow syncs kept surplus copies from being released |
| [592](bug-592-a-delay-of-two-seconds-shrinks-the-window.md) | medium | fixed | A delay of two seconds shrank a catch-up's window |
| [600](bug-600-brief-replicas-never-trimmed.md) | medium | fixed | State machines that lived briefly never trimmed |
| [601](bug-601-a-queue-was-taken-for-a-blocked-link.md) | medium | fixed | A thin link's queue was taken for a blocked link |
| [610](bug-610-a-damaged-read-named-no-stamp.md) | low | fixed | A reader of lost records was sometimes not told where to go on |
| [611](bug-611-a-mended-node-is-set-aside-again.md) | low | fixed | A mended node was set aside again, and a slow one then kept its lanes |
| [620](bug-620-a-guard-rested-on-part-of-a-keys-shards.md) | critical | fixed | A guard rested on part of a key's shards |
| [621](bug-621-guards-on-a-chosen-shard-missed-each-other.md) | critical | fixed | Guards on a chosen shard missed each other |
| [622](bug-622-a-restore-gave-tagged-entries-a-second-shard.md) | low | fixed | A restore gave tagged entries a second shard |
| [623](bug-623-a-slow-clock-finished-an-old-trim.md) | medium | fixed | A replica with a slow clock finished an old trim |
| [630](bug-630-a-client-of-0.3-took-a-peak-for-a-time.md) | medium | fixed | A client of 0.3 took a record's peak for a time in the far future |
| [631](bug-631-a-very-fast-clock-stops-reads-from-a-time.md) | medium | fixed | After a very fast clock, reads from a time fail until the true time has passed it |
| [640](bug-640-a-trimmed-copy-hid-a-lost-object.md) | critical | fixed | A trimmed copy hid a lost object, on nobody's word |
| [641](bug-641-a-trimmed-copy-is-taken-whole-or-not-at-all.md) | medium | fixed | A trimmed copy was taken whole or not at all |
| [642](bug-642-a-restored-loss-seemed-to-end-late.md) | low | fixed | After a restore, an accepted loss seemed to end later than it did |
| [650](bug-650-a-lane-on-old-snapshots-went-on-without-a-cold-start.md) | critical | fixed | A lane whose nodes alone went back to old snapshots went on |
| [651](bug-651-a-client-checked-one-lane-of-an-atomic-append.md) | high | fixed | A client checked only one lane of an atomic append |
| [652](bug-652-a-waiting-lane-kept-its-region-from-stopping.md) | high | fixed | A torn lane that waited kept its region from stopping |
| [660](bug-660-a-member-that-got-no-part-held-its-lanes.md) | high | fixed | A new member that never got a large state held its lanes for ever |
| [670](bug-670-an-append-that-cannot-wait-trusts-an-old-lookup.md) | high | fixed | An append that cannot wait trusted an old lookup |
| [671](bug-671-an-automatic-exclusion-let-a-restored-lane-go-on.md) | high | fixed | An automatic exclusion let a restored lane go on |
| [680](bug-680-rival-changes-of-a-retention-undid-each-other.md) | medium | fixed | Rival changes of a retention undid each other until they timed out |
| [681](bug-681-a-head-without-the-bucket-uploads-nothing.md) | medium | fixed | A head that cannot reach the bucket keeps its lane, and uploads nothing |
| [682](bug-682-a-bundle-that-ended-too-late-was-never-copied.md) | medium | fixed | A range stayed short of a copy, since its bundle ended too late |
| [683](bug-683-status-is-healthy-just-after-a-rollback.md) | low | fixed | `status` was healthy for a moment after the bucket was rolled back |
| [684](bug-684-eviction-stopped-after-losses.md) | high | fixed | Eviction stopped after losses in the bucket |
| [685](bug-685-entries-waited-in-a-partial-split.md) | medium | fixed | Remote entries waited in a partial split |
| [686](bug-686-a-heal-was-late-as-a-disk-filled.md) | low | fixed | A region with no spare node gets no remote entries while one disk is full |
| [1001](bug-1001-a-transfer-used-another-regions-shard.md) | high | fixed | A transfer used another region's shard for its second account |
| [1002](bug-1002-a-guard-was-met-only-on-another-topic.md) | high | fixed | A transfer read another region's shard, and its guard was met only on another topic |
| [1003](bug-1003-a-late-lookup-let-a-guard-through.md) | medium | fixed | A late answer to an old lookup let a guard through |
| [1004](bug-1004-a-topic-from-before-a-restore-placed-keys-wrongly.md) | high | fixed | A `Topic` from before a restore placed keys wrongly |
| [1005](bug-1005-the-credit-budget-was-miscounted.md) | low | fixed | A node's budget of credit went to feeds that could not use it, and missed what they held |
| [1020](bug-1020-a-wait-for-a-full-member-took-half-a-second.md) | low | fixed | A wait for a full member could hold an atomic append for half a second |
| [1040](bug-1040-retention-outran-a-lapsing-verdict.md) | high | fixed | Retention could destroy a backup in the 5 s after an overrule |
| [1042](bug-1042-a-repairable-loss-stayed-accepted.md) | medium | fixed | A loss that could be repaired stayed accepted for five minutes |
| [1043](bug-1043-an-old-loss-stopped-groups-and-snapshots.md) | high | fixed | An old accepted loss stopped groups and state machines for good |
| [1044](bug-1044-eviction-stopped-before-an-accepted-loss.md) | high | fixed | Eviction stopped for good before an accepted loss |
| [1045](bug-1045-an-uncommitted-replacement-ended-a-repair.md) | high | fixed | A replacement that was not yet committed ended a repair |
| [1046](bug-1046-a-group-passed-over-its-lost-place.md) | high | fixed | A trim, and a member, passed over a group's lost place |
| [1047](bug-1047-a-damaged-group-could-not-be-deleted.md) | medium | fixed | A group whose last records were lost could not be deleted |
| [1048](bug-1048-lost-admissions-were-called-a-trim.md) | medium | fixed | After a restore, lost admissions were called a trim |
| [1082](bug-1082-a-request-for-an-unknown-topic-is-retried-for-ever.md) | low | fixed | An append or a trim for a topic that does not exist was told to retry for ever |
| [1083](bug-1083-a-forged-floor-stops-a-snapshot-name.md) | low | fixed | A forged record stopped its snapshot name for good |
| [1084](bug-1084-an-unreadable-group-stops-other-topics-trims.md) | medium | fixed | Any token's group stops trims behind snapshots by tokens that may not read it |
| [1120](bug-1120-large-entries-in-two-lanes-set-a-node-aside.md) | medium | fixed | Large entries in two lanes at once cost a healthy node its lanes |
| [1121](bug-1121-thirty-million-entries-took-13-s.md) | medium | **open** | A backlog of 30 million took 13 s to read |
| [1122](bug-1122-a-heal-on-a-link-of-4-mbit-took-2-s.md) | low | **open** | On a link of 4 Mbit/s, entries flowed 2 s after a heal |
| [1140](bug-1140-inherited-entries-were-not-announced.md) | medium | fixed | A tear just after a failover was called healthy |
| [1141](bug-1141-a-missing-member-excused-a-torn-lane.md) | high | fixed | A torn lane went on if the region started without one of its members |
| [1160](bug-1160-a-read-from-the-oldest-failed-as-trimmed.md) | low | fixed | A read from the oldest entries could fail as trimmed |
| [1180](bug-1180-a-hole-took-the-place-of-a-good-copy.md) | high | fixed | A hole took the place of a good copy, which was then deleted |
| [1181](bug-1181-a-release-dropped-records-that-had-failed-a-read.md) | high | fixed | A release dropped other records that had failed a read |
| [1182](bug-1182-large-entries-excused-a-follower-for-ever.md) | high | fixed | Large entries on one lane let a cut link stall another |
| [1183](bug-1183-a-hole-took-the-proof-of-a-commit.md) | medium | fixed | A hole took the proof that a record was committed |
| [1184](bug-1184-a-read-took-a-new-hole-for-a-missing-record.md) | low | fixed | A read took a new hole for a missing record |
| [1400](bug-1400-a-read-that-was-turned-away-waited.md) | low | fixed | A read that a node had turned away waited for up to a second |
| [1420](bug-1420-a-knock-was-answered-too-late.md) | high | fixed | A knock was answered too late if `upload_after` was long |
| [1421](bug-1421-a-refused-knock-counted.md) | high | fixed | A knock that the bucket had refused counted as one |
| [1422](bug-1422-a-repair-from-trimmed-copies-was-slow.md) | low | fixed | A repair from two trimmed copies took 3 s for each bundle |
| [1440](bug-1440-a-backlog-waited-on-holders-out-of-reach.md) | medium | fixed | A backlog waited on holders that the other region could not reach |
| [1460](bug-1460-a-new-member-skipped-the-end-of-its-load.md) | high | fixed | A new member sometimes skipped the end of loading its group |
| [1480](bug-1480-a-repair-waits-for-an-operator-after-a-trim-elsewhere.md) | medium | fixed | A repair waits for an operator if the other regions have trimmed a shard |
| [1500](bug-1500-recent-damage-on-every-replica-stops-a-lane.md) | low | fixed | Recent damage on every replica stops a lane, though intact copies exist |
| [1501](bug-1501-detours-resend-a-large-entry.md) | medium | fixed | On a thin link, detours send one large entry again and again |
| [1502](bug-1502-two-heals-took-just-over-a-second.md) | low | fixed | Two heals took just over a second |
| [1540](bug-1540-topics-ages-went-on-after-an-overrule.md) | medium | fixed | Before an upgrade was finalized, retention went on after an overrule |
| [1541](bug-1541-late-horizons-before-an-upgrade-is-finalized.md) | medium | fixed | Before an upgrade was finalized, late horizons took entries that were to be kept |
| [1550](bug-1550-a-refused-trim-had-trimmed-other-lanes.md) | high | fixed | A refused trim had trimmed its other lanes |
| [1551](bug-1551-large-entries-hide-a-failed-follower.md) | medium | fixed | A stream of large entries hides a failed follower for over a second |
| [1552](bug-1552-a-backlog-waited-on-a-frozen-holder.md) | low | fixed | A backlog waited for a member that was fetching it from a frozen node |
| [1570](bug-1570-a-slow-bucket-was-never-verified.md) | low | fixed | `status` never said that a slow bucket had everything |
| [1590](bug-1590-parts-keep-a-gateway-on-a-bad-link.md) | low | fixed | With two regions, parts of a large record keep a gateway on a bad link |
| [1595](bug-1595-an-accepted-loss-stopped-admission.md) | medium | fixed | A region admitted nothing more after losses were accepted |
| [1601](bug-1601-a-named-writer-appended-everything-again.md) | critical | fixed | A named writer appended everything again |
| [1602](bug-1602-a-lost-append-was-called-committed.md) | critical | fixed | A lost append was called committed |
| [1603](bug-1603-a-retry-duplicated-after-an-overrule.md) | high | fixed | A retry under a dated key was appended again after an overrule |
| [1604](bug-1604-a-group-worked-in-two-regions.md) | critical | fixed | A group with members in two regions did everything twice |
| [1605](bug-1605-joined-http-fields-changed-their-meaning.md) | high | fixed | Two `Sennit-Header` lines that a client had joined were stored as one header |
| [1606](bug-1606-a-result-outlived-its-topic.md) | high | fixed | A commit's result stayed in the group's log, and its header counted against the user's limits |
| [1607](bug-1607-the-environment-overrode-a-buckets-url.md) | high | fixed | `AWS_ENDPOINT_URL_S3` sent the backup to another server than the bucket's URL named |
| [1608](bug-1608-a-groups-lag-was-understated.md) | high | fixed | A group's lag was understated, and its alert missed a split |
| [1609](bug-1609-a-groups-start-was-ignored.md) | high | fixed | `read --group --from` ignored `--from` in silence |
| [1610](bug-1610-a-windows-file-gave-other-entries.md) | medium | fixed | `append` kept a Windows file's byte order mark, carriage returns and blank lines |
| [1611](bug-1611-a-second-process-with-a-nodes-name.md) | high | fixed | A second process with a node's name kept every lane moving, while `status` was healthy |
| [1612](bug-1612-changing-the-entry-limit-stopped-appends.md) | high | fixed | Changing `max_entry_bytes` stopped appends, and running clients for good |
| [1613](bug-1613-a-stalled-log-collector-hung-the-nodes.md) | high | fixed | A node hung if nothing read its stderr |
| [1614](bug-1614-clients-never-learned-a-new-address.md) | high | fixed | A running client never learned a node's new address |
| [1615](bug-1615-a-lasting-rejection-passed-for-an-outage.md) | medium | fixed | A client that the cluster would never accept waited in silence, or was told to retry |
| [1616](bug-1616-too-few-descriptors-passed-for-a-failed-disk.md) | high | fixed | A node that ran out of file descriptors exited, and blamed its disk |
| [1620](bug-1620-a-head-that-hung-in-a-checkpoint-kept-its-lanes.md) | high | fixed | A head whose disk hung in a large checkpoint kept its lanes |
| [1640](bug-1640-a-seek-ran-from-the-disk-into-a-loss.md) | medium | fixed | A seek that ran from the disk into an accepted loss was repeated for ever |
| [1641](bug-1641-copies-took-the-last-of-a-reserve.md) | medium | fixed | One batch of copies took the last of a small disk's reserve |
| [1642](bug-1642-a-decision-is-read-from-a-damaged-chunk.md) | medium | fixed | A restart reads an atomic append's entry from a damaged chunk |
| [1660](bug-1660-a-loss-that-was-awaited-was-never-reported.md) | medium | fixed | Records that every disk had damaged were never reported, if something waited for them |
| [1723](bug-1723-a-damaged-atomic-entry-keeps-a-node-from-starting.md) | medium | fixed | A damaged atomic entry can keep a node from starting |
| [1740](bug-1740-removing-a-region-stopped-reads.md) | high | fixed | Removing a region from the cluster file stopped reads, while `status` was healthy |
| [1741](bug-1741-a-change-of-replicas-could-not-roll.md) | medium | fixed | A rolling change of `replicas` never became healthy between two restarts |
| [1760](bug-1760-an-updates-header-counted-against-its-limits.md) | low | fixed | A state machine's header counted against the user's limits |
| [1820](bug-1820-a-salvaged-record-lost-its-totals.md) | high | fixed | A damaged entry made offsets repeat, or stopped the lane's other replicas |
| [1821](bug-1821-a-new-region-stopped-the-last-survivor.md) | medium | fixed | Adding a region stopped one whose retirement had been given up |
| [1822](bug-1822-a-full-node-kept-rejoining-its-lanes.md) | medium | fixed | A full node kept leaving and rejoining its lanes |
| [1823](bug-1823-a-node-without-the-bucket-was-never-taken-back.md) | medium | fixed | Lanes stayed a replica short while one node lacked the bucket |
| [1824](bug-1824-mark-bucket-succeeded-with-no-bucket.md) | low | fixed | `mark-bucket` reported success though no node could reach the bucket |
| [1825](bug-1825-a-once-full-node-never-rejoined.md) | medium | fixed | A node that had been full never rejoined its lanes |
| [1840](bug-1840-a-named-writer-appended-again-after-an-overrule.md) | high | fixed | A named writer appended again after an overrule |
| [1841](bug-1841-a-named-writer-could-not-open-after-an-overrule.md) | medium | fixed | A named writer could not open after an overrule |
| [1842](bug-1842-append-kept-a-doubled-carriage-return.md) | low | fixed | `append` kept one of two carriage returns |
| [1843](bug-1843-an-added-region-took-a-lost-name-for-a-new-one.md) | medium | fixed | An added region took a lost writer's name for a new one |
| [1844](bug-1844-the-ledgers-test-ran-a-stale-program.md) | low | fixed | The ledger's test ran a stale program, which trimmed nothing |
| [1845](bug-1845-brief-replicas-trim-nothing-behind-another-regions-snapshots.md) | low | fixed | Brief replicas trimmed nothing behind another region's snapshots |
| [1860](bug-1860-a-member-never-joined-a-new-group.md) | high | fixed | A member never finished joining a new group |
| [1880](bug-1880-regions-that-created-a-group-at-once-all-worked.md) | critical | fixed | Regions that created a group at the same moment all worked, with no split |
| [1881](bug-1881-a-long-lag-counted-atomic-entries-differently.md) | medium | fixed | A long lag counted atomic entries differently from a short one |
| [1882](bug-1882-the-lag-alert-missed-a-home-that-was-cut-off.md) | high | fixed | The alert on lag missed a group whose home was cut off |
| [1883](bug-1883-a-losing-creators-start-skipped-entries.md) | high | fixed | The start of a region that lost the race to create a group skipped entries |
| [1884](bug-1884-a-takeover-hid-what-a-forced-move-repeated.md) | high | fixed | A takeover during a split hid what a forced move had repeated |
| [1885](bug-1885-a-second-forced-move-hides-repeats.md) | medium | fixed | A second forced move in one split can hide what the first repeated |
| [1886](bug-1886-the-repeats-that-are-named-reach-back-to-the-start.md) | medium | fixed | The entries that may have been done twice reach back to the group's start |
| [1887](bug-1887-a-forced-move-failed-during-a-request.md) | medium | fixed | A forced move failed if the group was being created or moved |
| [1901](bug-1901-bucket-needed-a-fast-link.md) | high | fixed | Uploads and restores failed on modest links, and a restore in five seconds of 503s |
| [1903](bug-1903-some-buckets-did-not-work.md) | medium | fixed | Three kinds of bucket did not work |
| [1904](bug-1904-http-did-not-suit-proxies.md) | medium | fixed | HTTP did not suit restarts, nginx or load balancers |
| [1905](bug-1905-commands-surprised-their-surroundings.md) | medium | fixed | Six ways in which the commands surprised their surroundings |
| [2000](bug-2000-the-interval-slows-a-large-region.md) | medium | fixed | The fixed interval made large regions on slow connections slower |
| [2040](bug-2040-a-catch-up-doubles-append-p99.md) | low | fixed | A catch-up that fills the links can more than double append p99 |
| [2041](bug-2041-a-drain-delays-remote-entries.md) | medium | fixed | A drain on busy links delays remote entries by half a second |
| [2042](bug-2042-background-work-overshoots-at-its-start.md) | low | **open** | Only its window holds background work back as it starts |
| [2100](bug-2100-a-deleted-topic-refused-other-topics-entries.md) | medium | fixed | A deleted topic's entries had other topics' entries refused |
| [2120](bug-2120-a-buckets-requests-cost-too-much.md) | medium | fixed | A region's requests to S3 cost $1,000 a month |
| [2121](bug-2121-a-versioned-bucket-slowed-with-age.md) | high | fixed | A versioned bucket slowed down with age |
| [2140](bug-2140-the-scrub-might-never-reach-an-object.md) | high | fixed | The bucket's scrub might never reach an object |
| [2141](bug-2141-a-stale-part-passed-for-a-lanes-state.md) | high | fixed | A stale part of a file passed for a lane's state |
| [2142](bug-2142-two-runs-of-a-restore-could-spoil-each-other.md) | high | fixed | Two runs of a restore could spoil each other's objects |
| [2180](bug-2180-a-shared-replica-showed-a-half-restored-state.md) | medium | fixed | A shared state machine showed a state that was half restored |
| [2181](bug-2181-sessions-can-hold-more-than-the-nodes-credit.md) | low | fixed | Shipping's sessions can hold more than the node's shared credit |
| [2182](bug-2182-a-load-just-after-regions-meet-waits-for-credit.md) | low | fixed | A load that begins just after regions meet waits for credit |
| [2190](bug-2190-former-members-took-turns-to-refuse.md) | high | fixed | Former members took turns to refuse a copy for ever |
| [2280](bug-2280-a-change-of-coordinator-crashed-librdkafkas-admin-client.md) | low | fixed | A change of coordinator crashed librdkafka's admin client |
| [2320](bug-2320-an-idle-streams-last-entries-stayed-in-the-bucket.md) | low | fixed | Retention left an idle stream's last entries in the bucket |
| [2321](bug-2321-a-catch-up-filled-small-disks.md) | medium | fixed | A catch-up filled disks that the bucket would have freed |
| [2340](bug-2340-a-kafka-producer-kept-the-old-count.md) | medium | fixed | After a raise, a Kafka producer kept the old count for minutes |
| [2341](bug-2341-a-merged-topic-missed-the-shards-of-a-raise.md) | high | fixed | A merged topic's consumer missed the shards of a raise |
| [2360](bug-2360-a-guard-in-a-raise-was-called-a-mistake.md) | medium | fixed | A guard in the middle of a raise was called a mistake |
| [2361](bug-2361-one-link-of-a-starved-dev-cluster-stayed-down.md) | low | fixed | One link of a starved `sennit dev` stayed down for over a minute |
| [2362](bug-2362-a-node-that-restarted-in-a-split-made-its-heal-late.md) | low | fixed | A node that restarted in a split made its heal late |
| [2380](bug-2380-a-raise-parted-the-entries-of-a-tag.md) | high | fixed | A raise parted the entries of a tag, and guards passed wrongly |
| [2381](bug-2381-an-old-topic-counted-and-trimmed-its-old-shards.md) | medium | fixed | A `Topic` from before a raise counted and trimmed only its old shards |
| [2382](bug-2382-a-raise-could-shut-a-group.md) | medium | fixed | A raise could shut a group for good |
| [2400](bug-2400-a-restored-region-skips-its-oldest-admission.md) | medium | fixed | A restored region could skip the entries of its oldest admission |
| [2500](bug-2500-a-deposed-heads-answer-hid-a-raise.md) | high | fixed | A deposed head's answer hid a raise, and a guard missed an entry |
| [2505](bug-2505-the-check-of-seals-took-an-order-for-a-replicas-word.md) | test | fixed | The check of seals took a controller's order for a replica's word |
| [2506](bug-2506-a-range-that-grew-in-its-merge-stopped-all-merges.md) | low | fixed | A range that grew in its merge stopped its stream's merges |
| [2507](bug-2507-a-gateway-took-no-relay-to-a-third-region.md) | medium | fixed | A gateway took no relay to a third region |
| [2550](bug-2550-jitter-makes-a-link-seem-thin.md) | low | fixed | Jitter made a fast link seem thin, and paused a catch-up |
| [2551](bug-2551-totals-read-a-backlog-many-times.md) | low | fixed | Totals read a backlog from disk many times over |
| [2600](bug-2600-a-recreated-topic-killed-its-producers.md) | medium | fixed | A topic that was created again killed its Kafka producers |
| [2601](bug-2601-a-raise-made-kafka-producers-store-records-twice.md) | high | fixed | A raise made Kafka's producers store records twice |
| [2604](bug-2604-a-failed-reader-panicked-in-its-broker.md) | low | fixed | A broker's task panicked when a Kafka consumer's reader failed |
| [2605](bug-2605-a-new-region-cut-the-old-ones-apart.md) | medium | fixed | A new region cut the old ones apart |
| [2606](bug-2606-a-batch-behind-a-refused-one-caused-duplicates.md) | high | fixed | A batch behind a refused one made librdkafka store records twice |
| [2650](bug-2650-one-slow-peer-braked-a-whole-regions-catch-up.md) | medium | fixed | One slow peer braked a whole region's catch-up |
| [2651](bug-2651-a-new-region-took-over-a-third-regions-trim.md) | medium | fixed | A new region took over a third region's trim |
| [2660](bug-2660-a-producers-first-batch-was-lost.md) | high | fixed | A Kafka producer's first batch was acknowledged, and never stored |
| [2661](bug-2661-a-named-writer-misjudges-a-recreated-topic.md) | medium | fixed | A named writer misjudged its old numbers in a topic that was created again |
| [2662](bug-2662-overlapping-raises-refused-kafka-batches.md) | medium | fixed | Overlapping raises still made a broker refuse batches for good |
| [2702](bug-2702-a-few-readings-passed-for-a-queue.md) | low | fixed | A few readings passed for a queue |
| [2710](bug-2710-a-batch-overtook-one-at-another-broker.md) | high | fixed | A Kafka producer's batch overtook one that was on its way to another broker |
| [2720](bug-2720-a-refused-number-was-called-committed.md) | medium | fixed | A number that a deletion refused was called committed |
| [2721](bug-2721-atomic-appends-starve-on-a-crowded-lane.md) | medium | fixed | Atomic appends starved on a crowded lane |
| [2722](bug-2722-a-draining-disk-was-ejected.md) | low | fixed | A disk that was draining its queue was set aside |
| [2730](bug-2730-a-slow-founding-was-taken-for-none.md) | low | fixed | A slow founding was taken for none |
| [2740](bug-2740-retention-fell-behind-an-overloaded-node.md) | medium | fixed | Retention fell behind an overloaded node |
| [2741](bug-2741-a-busy-nodes-memory-grew-for-minutes.md) | medium | fixed | A busy node's memory grew for minutes |
| [2750](bug-2750-a-full-disk-was-compacted-only-to-the-brim.md) | medium | fixed | A full disk was compacted only until it left its reserve |
| [2760](bug-2760-a-late-poll-grew-dearer.md) | medium | fixed | A poll that was four seconds behind grew dearer, and stayed behind |
| [2761](bug-2761-many-new-tails-kept-dropping-out.md) | medium | fixed | Thousands of new cursors kept dropping out of their subscription |
| [2780](bug-2780-readers-of-evicted-entries-starved-each-other.md) | medium | fixed | Readers of evicted entries starved each other on a slow bucket |
| [2781](bug-2781-a-per-key-group-got-effects-before-causes.md) | high | fixed | A per-key group got effects before their causes |
| [3001](bug-3001-a-resumed-reader-skipped-entries-before-a-raise.md) | critical | fixed | A resumed reader skipped the entries before a raise |
| [3002](bug-3002-was-committed-affirmed-lost-appends-after-a-raise.md) | critical | fixed | `was_committed` affirmed lost appends after a raise |
| [3003](bug-3003-a-keys-bookmark-repeats-entries.md) | critical | fixed | A key's bookmark repeats entries |
| [3004](bug-3004-a-python-snapshot-changed-a-states-types.md) | critical | fixed | A Python snapshot changed a state's types |
| [3005](bug-3005-a-raise-stopped-a-writer-that-skips-numbers.md) | high | fixed | A raise stopped a named writer that passes over numbers |
| [3006](bug-3006-a-raise-broke-appends-to-many-keys.md) | medium | **open** | A raise broke atomic appends to many keys |
| [3007](bug-3007-a-shared-replica-times-out-one-call-at-a-time.md) | medium | fixed | A shared state machine times out one call at a time |
| [3021](bug-3021-a-group-from-the-end-skipped-entries-after-a-split.md) | critical | fixed | A group that two regions created from the end skipped entries |
| [3022](bug-3022-a-group-in-every-region-skipped-anothers-work.md) | critical | fixed | A group that runs in every region skipped what another region had committed |
| [3023](bug-3023-a-trim-passed-a-group-in-every-region.md) | critical | fixed | A trim behind a snapshot passed a slow region of a group that runs in every region |
| [3024](bug-3024-an-outage-ended-a-large-groups-members.md) | high | fixed | An outage ended a large group's members for good |
| [3025](bug-3025-a-stored-commit-was-called-refused.md) | critical | fixed | The repeat of a stored commit was called refused |
| [3026](bug-3026-an-http-member-left-while-its-commit-waited.md) | medium | fixed | An HTTP member was dropped as idle while its commit waited |
| [3027](bug-3027-a-group-skipped-atomic-entries-that-were-kept.md) | critical | fixed | A group from the oldest entries skipped atomic ones that a topic still had |
| [3028](bug-3028-a-live-group-was-deleted.md) | critical | fixed | `group delete` deleted a live group |
| [3029](bug-3029-a-groups-places-expired-before-its-entries.md) | critical | fixed | A group's places expired on a topic that was made `forever`, and a trim then passed it |
| [3030](bug-3030-a-standbys-region-lost-the-places.md) | critical | fixed | A standby's region lost the group's places while the home was away |
| [3031](bug-3031-an-expired-deletion-looked-like-an-idle-group.md) | medium | fixed | A deleted group could not be created again once its deletion had expired |
| [3041](bug-3041-append-stored-part-of-a-line.md) | critical | fixed | `append` stored part of a line, and dropped the rest of its input |
| [3042](bug-3042-a-context-did-not-wait-for-its-topic.md) | critical | fixed | A request with a context did not wait for its topic |
| [3043](bug-3043-a-node-that-was-cut-off-trusts-old-topics.md) | critical | fixed | A node that was cut off gives final answers about a topic's earlier form |
| [3044](bug-3044-json-dropped-and-reordered-headers.md) | critical | fixed | JSON dropped and reordered headers |
| [3045](bug-3045-an-empty-batch-ignored-its-key.md) | critical | fixed | An empty batch ignored its key |
| [3046](bug-3046-a-follower-with-links-exits-in-an-outage.md) | low | fixed | `read --follow --links` exits in an outage |
| [3051](bug-3051-new-records-were-taken-for-repeats.md) | high | fixed | New records were taken for repeats, and never stored |
| [3052](bug-3052-a-raise-lost-records-of-kafkajs.md) | high | fixed | A raise made kafkajs lose and double acknowledged records |
| [3053](bug-3053-a-woken-broker-carried-out-abandoned-requests.md) | critical | fixed | A woken broker carried out abandoned requests |
| [3054](bug-3054-racing-configs-emptied-a-compacted-topic.md) | critical | fixed | Racing changes of configs emptied a compacted topic |
| [3056](bug-3056-a-failover-lost-records-of-kafkajs.md) | high | fixed | A failover lost records of kafkajs's successful sends |
| [3057](bug-3057-a-renumbered-batch-was-stored-twice.md) | high | fixed | A batch that librdkafka had renumbered was stored twice |
| [3058](bug-3058-a-refused-batch-was-stored-in-part.md) | medium | fixed | A batch that was refused was stored in part |
| [3059](bug-3059-a-lowered-limit-refused-stored-entries.md) | medium | fixed | After `max_entry_bytes` was lowered, the retry of a stored entry was refused |
| [3060](bug-3060-rival-counts-refused-rightly-placed-keys.md) | medium | fixed | After regions gave a topic different counts, one refused rightly placed keys |
| [3061](bug-3061-a-refused-record-hung-its-partition.md) | medium | fixed | After one refused record, aiokafka retried its next send for ever |
| [3062](bug-3062-past-producers-shut-out-new-ones.md) | medium | fixed | Closed producers kept new ones out of a region, and nothing said why |
| [3063](bug-3063-a-producer-that-may-not-read-got-no-offsets.md) | low | fixed | A Kafka producer that may not read got no offsets |
| [3071](bug-3071-a-moved-group-skipped-records-once-consumed-ones-were-dropped.md) | critical | fixed | A Kafka group that moved skipped records, once those that it had consumed were dropped |
| [3072](bug-3072-one-wrong-clock-erased-kafka-commits.md) | critical | fixed | One wrong clock erased Kafka groups' commits |
| [3073](bug-3073-a-new-coordinator-knew-no-members.md) | critical | fixed | A Kafka group's new coordinator knew none of its members |
| [3074](bug-3074-a-trim-hid-records-that-it-kept-from-kafka.md) | critical | fixed | A trim hid records that it kept from Kafka's consumers |
| [3075](bug-3075-any-token-could-create-the-groups-topic.md) | critical | fixed | Any appending token could create `_kafka.groups` first |
| [3076](bug-3076-static-members-kept-outdated-assignments.md) | critical | fixed | Static members that had restarted kept outdated assignments |
| [3077](bug-3077-the-migration-guide-skipped-records.md) | critical | fixed | The migration guide skipped the next records of an empty partition |
| [3078](bug-3078-a-fetch-gave-a-high-watermark-of-minus-one.md) | critical | fixed | A fetch succeeded with a high watermark of -1 |
| [3079](bug-3079-an-isolated-broker-starved-its-consumers.md) | high | fixed | An isolated broker starved its consumers |
| [3080](bug-3080-a-moved-kafka-group-repeats-committed-records.md) | critical | fixed | A moved Kafka group repeats committed records |
| [3081](bug-3081-commits-of-deleted-topics-filled-a-group.md) | high | fixed | The commits of deleted topics filled a Kafka group's limit |
| [3082](bug-3082-the-offset-for-a-time-failed-while-records-expired.md) | medium | fixed | The offset for a time was out of range while records expired |
| [3083](bug-3083-an-odd-timestamp-changed-its-neighbours.md) | critical | fixed | One odd timestamp changed those of other producers' records |
| [3084](bug-3084-deleted-records-were-still-fetched.md) | medium | fixed | Deleted records were still fetched |
| [3091](bug-3091-a-restore-applied-changes-from-after-its-point.md) | critical | fixed | A restore applied an expiry or a deletion from after its point |
| [3092](bug-3092-a-restore-from-a-standby-emptied-a-topic.md) | critical | fixed | A restore from a standby's bucket had a topic without its entries |
| [3093](bug-3093-a-restore-reordered-a-reading-region.md) | critical | fixed | A restore reordered a region that only read |
| [3094](bug-3094-retain-bytes-counted-entries-several-times.md) | critical | fixed | `retain_bytes` counted an atomic or keyed entry several times |
| [3095](bug-3095-a-restore-undid-trims-from-inside-its-point.md) | critical | fixed | A restore undid trims from inside its point |
| [3096](bug-3096-a-restored-regions-topics-were-not-saved.md) | critical | fixed | The recipe for a restored region saved no topic's entries |
| [3097](bug-3097-a-backup-lacked-a-retirement.md) | medium | fixed | `status` said that a bucket had everything while it lacked a retirement |
| [3098](bug-3098-a-damaged-entry-condemned-its-whole-bundle.md) | critical | fixed | One damaged entry condemned its whole bundle |
| [3099](bug-3099-a-repeated-retention-lost-to-a-shorter-one.md) | critical | fixed | A retention that was chosen again lost to a shorter one |
| [3100](bug-3100-age-was-counted-while-a-region-was-paused.md) | critical | fixed | Entries aged while their region was paused |
| [3111](bug-3111-a-new-region-forgot-who-owned-a-name.md) | critical | fixed | A region that replaced another denied a writer's committed numbers |
| [3112](bug-3112-a-new-region-served-a-deleted-topic.md) | critical | fixed | A new region took appends for a topic that was deleted long ago |
| [3113](bug-3113-a-lagging-region-repeated-a-retired-regions-group.md) | critical | fixed | A region that lagged repeated a retired region's group |
| [3114](bug-3114-a-region-with-a-backlog-created-a-group-anew.md) | critical | fixed | A region with a backlog created an existing group anew |
| [3115](bug-3115-a-new-region-made-a-stored-topic-lax.md) | high | fixed | A new region made a stored topic lax |
| [3121](bug-3121-one-cut-link-stopped-a-region.md) | high | fixed | One cut link between two heads stopped readers and remote entries |
| [3122](bug-3122-one-cut-link-prevented-a-new-controller.md) | high | fixed | One cut link kept a region down after a power cut |
| [3131](bug-3131-one-kafka-request-exhausted-a-node.md) | high | fixed | One Kafka request exhausted a node's memory |
| [3132](bug-3132-a-change-of-configs-hung-a-broker.md) | high | fixed | One change of configs hung a broker |
| [3133](bug-3133-unread-kafka-answers-exhausted-a-node.md) | high | fixed | Unread Kafka answers exhausted a node's memory |
| [3134](bug-3134-unread-http-errors-exhausted-a-node.md) | high | fixed | Unread HTTP errors exhausted a node's memory |
| [3135](bug-3135-a-revoked-token-changed-kafka-groups.md) | high | fixed | A revoked token still changed Kafka's groups |
| [3136](bug-3136-a-refused-join-blocked-trims.md) | medium | fixed | A join that was refused blocked another token's trims |
| [3138](bug-3138-open-data-folders-and-uneven-grants.md) | medium | fixed | Data folders were open to every user, and a group's grant changed a commit |
| [3141](bug-3141-lowering-replicas-shrank-no-lane.md) | medium | fixed | Lowering `replicas` shrank no lane |
| [3142](bug-3142-status-was-healthy-without-a-region.md) | medium | fixed | `status` was healthy without asking a region |
| [3143](bug-3143-status-hid-a-refused-file.md) | high | fixed | `status` was healthy while nodes refused new tokens or certificates |
| [3144](bug-3144-a-forgotten-id-was-issued-again.md) | medium | fixed | A forgotten node's id was issued again, and two programs shared a version |
| [3151](bug-3151-a-trim-behind-a-snapshot-ignored-kafkas-groups.md) | critical | fixed | A trim behind a snapshot ignored Kafka's groups |
| [3152](bug-3152-a-batch-and-an-append-can-share-a-key.md) | critical | fixed | A batch and a single append could share an idempotency key |
| [3153](bug-3153-a-retry-was-stored-again-after-a-restore.md) | medium | fixed | After a restore, a Kafka producer's retry was stored again |
| [3154](bug-3154-a-refusal-for-a-forged-guard-was-not-final.md) | low | fixed | A late copy could be appended after `UnknownContext` |
| [3155](bug-3155-a-read-from-oldest-had-holes.md) | critical | fixed | A read from `oldest` had holes after its first entry |
| [3158](bug-3158-a-lane-waits-for-a-record-that-every-replica-has-damaged.md) | low | **open** | A lane waits for a record that every replica has damaged |
| [3159](bug-3159-the-offset-for-a-time-passes-records-dated-ahead.md) | critical | fixed | The offset for a time passed a record that its producer dated ahead |
| [3200](bug-3200-a-deleted-topic-refused-its-neighbours.md) | medium | fixed | Entries that shared a batch with a deleted topic's were refused, and later ones passed them |
| [3201](bug-3201-a-resent-record-stopped-its-producer.md) | medium | **open** | A record that was sent again on purpose stopped its producer |
| [3281](bug-3281-accepting-a-loss-skipped-the-drain.md) | critical | fixed | `retire --accept-loss` skipped the drain if a survivor was silent |
| [3300](bug-3300-a-new-key-was-too-old.md) | high | fixed | A new key was "too old" while a node was drained |
| [3301](bug-3301-a-woken-node-appended-for-dead-http-callers.md) | critical | fixed | A woken node appended for HTTP callers that had gone |
| [3302](bug-3302-wrong-answers-to-retries-after-an-overrule.md) | critical | fixed | After an overrule, a retry got a stamp for a lost entry, or was appended twice |
| [3303](bug-3303-a-reused-key-was-acknowledged-after-a-raise.md) | medium | fixed | In a raised topic, another entry under a used idempotency key was acknowledged |
| [3304](bug-3304-an-old-disk-served-trimmed-entries.md) | critical | fixed | An old disk served trimmed entries and a deleted topic |
| [3305](bug-3305-a-dead-clients-append-landed-at-a-heal.md) | critical | fixed | A dead client's append landed whenever its link healed |
| [3306](bug-3306-a-stopped-lane-blocks-other-lanes-readers.md) | high | **open** | A stopped lane blocks other lanes' readers |
| [3307](bug-3307-a-stopped-lane-stalled-a-clients-other-appends.md) | medium | fixed | One append to a stopped lane stalled its client's appends to other lanes |
| [3321](bug-3321-a-moved-connect-group-worked-in-both-regions.md) | critical | fixed | After a move, Connect's tasks ran in both regions for ever |
| [3322](bug-3322-the-recipe-for-connect-shared-its-offsets.md) | critical | fixed | The recipe for Connect in each region lost source records |
| [3323](bug-3323-a-backlog-stopped-franz-go-for-good.md) | medium | fixed | After a short outage, a franz-go producer never delivered again |
| [3324](bug-3324-a-forced-move-rolls-back-streams-state.md) | critical | fixed | A forced move rolled back Streams' state |
| [3325](bug-3325-a-moved-franz-go-group-worked-in-both-regions.md) | critical | fixed | After a move, a franz-go group consumed in both regions for ever |
| [3326](bug-3326-kafkas-tools-saw-no-missing-replica.md) | low | fixed | `kafka-topics` saw no missing replica while a node was dead |
| [3327](bug-3327-older-sarama-stored-no-commit.md) | critical | fixed | Sarama 1.38 stored no commit, and said nothing |
| [3328](bug-3328-streams-could-not-name-its-group.md) | critical | fixed | `client.id=_group.NAME` did nothing in Streams |
| [3329](bug-3329-racing-creations-both-succeeded.md) | medium | fixed | Two racing `CreateTopics` both succeeded, and one got the other's retention |
| [3330](bug-3330-one-more-partition-stopped-a-migration.md) | low | fixed | Adding one partition in Kafka stopped a migration |
| [3331](bug-3331-a-large-request-had-sound-batches-refused.md) | high | fixed | After an outage, sound batches of franz-go's were refused for good |
| [3341](bug-3341-an-unreadable-object-was-never-lost.md) | high | fixed | An object that its server could not read was never found lost |
| [3342](bug-3342-a-late-delete-took-a-restored-object.md) | critical | fixed | A late DELETE took an object that a restore had verified |
| [3343](bug-3343-a-node-that-could-not-list-kept-its-lanes.md) | high | fixed | A node that could not list the bucket kept its lanes |
| [3344](bug-3344-an-unsorted-listing-ended-early.md) | high | fixed | A listing of S3 ended early if it was unsorted, or had a folder's placeholder |
| [3345](bug-3345-one-bad-copy-of-a-manifest-stopped-a-restore.md) | high | fixed | One unreadable copy of a manifest stopped every restore |
| [3346](bug-3346-recent-entries-need-the-bucket.md) | medium | **open** | Some reads of recent entries need the bucket |
| [3347](bug-3347-a-backups-lag-restarted-from-zero.md) | medium | fixed | A backup's lag started from zero when heads changed |
| [3348](bug-3348-a-drain-gave-up-the-last-copy.md) | critical | fixed | A drain gave up the only copy of acknowledged entries |
| [3349](bug-3349-one-lost-answer-stalls-the-backup.md) | medium | fixed | One lost answer stalls the backup for minutes |
| [3351](bug-3351-a-restore-passed-a-lane-that-had-expired.md) | medium | fixed | A restore called a point consistent though one lane had expired beyond it |
| [3410](bug-3410-a-growing-window-passed-for-a-slow-path.md) | low | fixed | A growing window passed for a slow path |
| [3411](bug-3411-zeros-made-a-disk-seem-slow.md) | low | fixed | The zeros that a quiet log writes made its disk seem slow |
| [3500](bug-3500-a-retry-got-no-stamp-after-a-deletion.md) | low | fixed | A stored atomic append's retry got "unknown" once one of its topics was deleted |
| [3501](bug-3501-one-tokens-producer-weakened-anothers-checks.md) | medium | fixed | One token's producer id weakened the checks of every other token's |
| [3520](bug-3520-counts-refused-a-bookmark-from-before-a-raise.md) | low | fixed | Counts refused a bookmark from before a raise |
| [3521](bug-3521-a-move-back-lost-purged-repartition-records.md) | critical | fixed | A Streams group that was forced away and moved back lost repartitioned records |
| [3540](bug-3540-a-deleted-topic-stood-for-its-successor.md) | critical | fixed | A deleted topic's handle stood for its successor |
| [3541](bug-3541-a-standby-with-an-end-ignored-its-timeout.md) | medium | fixed | A standby with an end ignored its timeout |
| [3542](bug-3542-nobody-could-join-a-group-past-its-shards.md) | high | fixed | Nobody could join a group that raises had taken past 2,048 shards |
| [3543](bug-3543-a-slow-client-could-not-move-a-group.md) | medium | fixed | A slow client could not move or reset a group |
| [3544](bug-3544-devs-topics-were-strict.md) | low | fixed | Topics that `dev` created on first use were strict |
| [3545](bug-3545-a-woken-member-was-told-that-its-group-lost-entries.md) | critical | fixed | A woken member was told that its group had lost entries |
| [3546](bug-3546-wrong-clocks-finished-an-old-trim.md) | medium | fixed | Wrong clocks let a replica finish an old trim |
| [3547](bug-3547-a-join-from-oldest-moves-another-regions-places.md) | critical | fixed | A join from `oldest` moved another region's places |
| [3560](bug-3560-the-simulator-demanded-a-merge-that-had-no-room.md) | test | fixed | The simulator demanded a merge that had no room |
| [3580](bug-3580-a-cut-of-one-channel-began-no-detour.md) | medium | fixed | A cut of one channel began no detour |
| [3581](bug-3581-a-replays-last-pages-were-sent-again.md) | low | fixed | A replay's last pages were sent again and again |
| [3582](bug-3582-a-backlog-was-admitted-all-at-once.md) | low | fixed | A backlog was admitted all at once |
| [3583](bug-3583-two-members-split-the-vote.md) | medium | fixed | Two members split the vote in a starved region |
| [3584](bug-3584-the-last-slow-disk-was-set-aside.md) | low | fixed | Among overloaded disks, the last with long syncs was set aside |
| [3585](bug-3585-replays-were-held-to-half-of-a-link.md) | low | fixed | Replays were held to half of a link after their first queue |
| [3586](bug-3586-no-link-opened-over-a-very-long-path.md) | medium | fixed | No link opened over a path with a round trip of over a second |
| [3587](bug-3587-a-link-that-drops-large-packets-begins-no-detour.md) | medium | fixed | A link that drops only large packets begins no detour |
| [3588](bug-3588-some-one-way-cuts-took-too-long.md) | medium | **open** | Some one-way cuts took too long to get round |
| [3600](bug-3600-a-wrong-clock-was-shown-as-lag.md) | medium | fixed | A wrong clock was shown as lag, or hid it |
| [3601](bug-3601-a-cluster-file-could-swap-two-regions.md) | high | fixed | A client's cluster file could swap two other regions |
| [3602](bug-3602-a-killed-restore-lost-its-report.md) | low | fixed | A restore that was killed at its end lost its report |
| [3603](bug-3603-dev-was-healthy-before-its-settings.md) | low | fixed | `dev` was healthy before it had its settings |
| [3604](bug-3604-a-seeds-check-began-during-a-stall.md) | test | fixed | A seed's check began during a stall, and a seed that spun was not named |
| [3610](bug-3610-a-member-from-before-a-region-was-added-committed-unfenced.md) | critical | fixed | A member from before the second region was added committed after it was replaced |
| [3611](bug-3611-a-rival-with-uneven-places-hid-atomic-entries.md) | critical | fixed | A rival start with uneven places hid atomic entries |
| [3612](bug-3612-a-group-created-during-an-upgrade-skipped.md) | critical | fixed | A group that both sides created during an upgrade skipped entries |
| [3613](bug-3613-an-upgraded-groups-places-still-expired.md) | critical | fixed | After the upgrade, a group's places still expired before its entries |
| [3614](bug-3614-a-paused-http-caller-held-its-shards.md) | medium | fixed | A paused HTTP worker kept its shards for 19 s |
| [3615](bug-3615-a-group-in-every-region-could-not-reach-a-new-one.md) | high | fixed | A group that ran in every region could not run in one that was added |
| [3616](bug-3616-a-reset-in-a-split-hid-repeated-work.md) | critical | fixed | A reset in a split hid repeated work, and could undo a forced move |
| [3617](bug-3617-a-group-in-every-region-forgot-its-members.md) | critical | fixed | A group in every region forgot its live members |
| [3618](bug-3618-a-salvaged-log-gave-one-regions-work-to-another.md) | critical | fixed | Salvaging a group's log gave one region's work to another |
| [3619](bug-3619-a-large-group-takes-over-late.md) | low | fixed | A large group took over late if its leader died too |
| [3620](bug-3620-a-new-region-took-the-union-of-all-trims.md) | critical | fixed | A new region took the union of all regions' trims |
| [3621](bug-3621-an-upgrade-stopped-a-writers-restart-loop.md) | medium | fixed | After the upgrade, a named writer's restart loop stopped for good on a raised topic |
| [3622](bug-3622-an-upgrade-forgot-kafkas-members.md) | critical | fixed | The upgrade from 0.5.0 forgot Kafka groups' members |
| [3630](bug-3630-a-relay-between-regions-took-no-detour.md) | medium | fixed | A relay between regions took no detour |
| [3631](bug-3631-a-gateway-stayed-with-a-region-that-had-nothing.md) | medium | fixed | A gateway stayed with a region that had nothing new |
| [3632](bug-3632-a-fast-clock-took-a-producer-through-a-restore.md) | medium | fixed | A producer whose broker's clock was fast outlived a restore, and its retry was stored again |
| [3633](bug-3633-a-split-revived-the-wait-for-a-retired-region.md) | critical | **open** | A split made a region wait again for one that was retired |
| [3634](bug-3634-a-path-through-two-nodes-was-taken-for-a-split.md) | critical | fixed | A path through two nodes of a third region was taken for a split |
| [3635](bug-3635-a-region-was-retired-on-nobodys-word.md) | critical | fixed | `retire --accept-loss` skipped the drain if no node had answered |
| [3700](bug-3700-a-fenced-coordinator-refused-commits-for-a-second.md) | medium | fixed | A fenced coordinator refused commits for a second |
| [3701](bug-3701-a-new-region-took-a-group-that-it-had-yet-to-copy.md) | critical | fixed | A new region took a group that it had yet to copy |
| [3702](bug-3702-a-failed-search-for-a-time-read-as-no-record.md) | high | fixed | A failed search for a time read as "no record is so late" |
| [3703](bug-3703-offsetfetch-gave-codes-that-clients-misread.md) | high | fixed | OffsetFetch gave codes that clients misread |
| [3704](bug-3704-one-lost-batch-failed-every-later-search-for-a-time.md) | medium | fixed | One lost batch failed every later search for a time |
| [3720](bug-3720-a-rival-with-other-topics-was-ignored.md) | high | fixed | A rival with other topics lost its start, and repeated work in silence |
| [3721](bug-3721-a-former-home-was-given-anothers-work.md) | critical | fixed | A group in every region gave one region's work to another |
| [3722](bug-3722-the-start-of-an-unsettled-proposal-was-dropped.md) | high | fixed | The start of an unsettled proposal was dropped |
| [3723](bug-3723-a-move-to-every-region-dropped-a-start.md) | critical | fixed | A move to every region dropped a rival's earlier start |
| [3724](bug-3724-many-places-lock-regions-out-of-a-group.md) | low | **open** | With thousands of places, a group in every region admits only one |
| [3740](bug-3740-retention-passed-an-open-slot.md) | critical | fixed | `retain_bytes` passed an atomic entry that had yet to be stored |
| [3741](bug-3741-older-entries-left-no-room-for-a-heal.md) | high | **open** | Older entries left no room for a heal |
| [3742](bug-3742-repaired-history-counted-as-backlog.md) | high | fixed | In a split, repaired history counted as backlog |
| [3743](bug-3743-a-live-group-expires-at-a-heal.md) | high | fixed | A group with a live member lost its places at a heal |
| [3744](bug-3744-a-full-region-gives-a-kafka-group-nothing.md) | low | fixed | A full region gives a Kafka group nothing |
| [3745](bug-3745-unreadable-entries-pushed-out-the-log.md) | critical | fixed | Remote entries that nobody could read pushed out the log |
| [3746](bug-3746-a-repair-in-a-split-refused-appends.md) | medium | fixed | With no retention, a repair in a split refused appends |
| [3760](bug-3760-a-first-map-opened-a-lane-on-empty-disks.md) | medium | fixed | A region's first map opened a lane on empty disks |
| [3761](bug-3761-heads-of-two-regions-had-no-relay.md) | medium | fixed | Questions between two regions' heads had no relay |
| [3762](bug-3762-the-checker-blamed-a-split-for-an-idle-reader.md) | low | fixed | The checker blamed a split for a reader that was not being asked |
| [3780](bug-3780-was-committed-affirmed-lost-numbers.md) | critical | fixed | After an overrule, `was_committed` said yes of lost numbers |
| [3781](bug-3781-clients-were-not-told-of-an-overrule.md) | critical | fixed | Clients that had seen an overruled lane's lost entries were not told |
| [3782](bug-3782-kafka-consumers-skipped-records-after-an-overrule.md) | critical | fixed | Kafka consumers skip new records after an overrule |
| [3783](bug-3783-an-overrule-undid-a-raise.md) | critical | fixed | An overrule of the epoch lane undid a raise |
| [3784](bug-3784-a-fenced-writer-appended-after-an-overrule.md) | critical | fixed | A fenced writer appended again after an overrule |
| [3785](bug-3785-an-accepted-loss-ended-kafka-groups.md) | high | fixed | An accepted loss ended unrelated Kafka groups and state machines |
| [3786](bug-3786-a-restore-moved-offsets.md) | critical | fixed | A restore moved the offsets of entries before trimmed ones |
| [3787](bug-3787-an-overruled-lane-never-serves.md) | medium | fixed | Beside a retired region, an overruled lane never served |
| [3790](bug-3790-a-deletion-overtook-the-copy.md) | critical | fixed | A deletion overtook the entries before it |
| [3800](bug-3800-a-tokens-connections-held-a-gateways-thread.md) | medium | fixed | One token's connections held a gateway's thread for seconds |
| [3801](bug-3801-a-batch-was-decompressed-before-its-grant-was-checked.md) | medium | fixed | A batch was decompressed before its grant was checked |
| [3802](bug-3802-a-busy-woken-node-appended-old-requests.md) | critical | fixed | A woken node that was busy appended old requests |
| [3811](bug-3811-a-group-from-a-joined-bookmark-skipped-atomic-entries.md) | high | fixed | A group from a joined bookmark skipped atomic entries |
| [3812](bug-3812-a-plan-with-many-places-was-ignored.md) | high | fixed | With over 1,024 places, a reset did nothing and a join never ended |
| [3813](bug-3813-a-trim-ignored-a-kafka-group-that-was-granted-by-shards.md) | high | fixed | A trim ignored a Kafka group whose token named shards |
| [3814](bug-3814-a-linked-context-file-was-not-shared.md) | critical | fixed | A linked context file was not shared |
| [3815](bug-3815-a-refused-join-blocked-trims.md) | medium | fixed | A refused join blocked trims |
| [3816](bug-3816-a-node-refuses-its-own-long-bookmark.md) | low | **open** | HTTP gives a bookmark that is too long for a request |
| [3817](bug-3817-a-join-did-not-wait-for-its-bookmarks-topic.md) | low | fixed | A join did not wait for its bookmark's topic |
| [3818](bug-3818-http-refused-a-grant-by-shards.md) | low | fixed | HTTP refused a grant that named each shard of a topic |
| [3830](bug-3830-intact-offsets-before-a-loss-were-called-damaged.md) | high | fixed | Intact offsets before a loss were called damaged |
| [3850](bug-3850-a-search-for-a-time-passed-whole-records.md) | medium | fixed | A search for a time passed whole records between two lost batches |
| [3851](bug-3851-a-new-region-joins-without-a-retired-ones-entries.md) | high | fixed | A new region joined without a retired region's entries |
| [3852](bug-3852-one-cut-link-keeps-a-new-region-from-joining.md) | medium | fixed | After a trim, one cut link kept a new region from joining |
| [3853](bug-3853-a-full-region-does-not-obey-a-remote-deletion.md) | medium | **open** | A full region does not obey another region's deletion |
| [3860](bug-3860-a-region-added-after-a-restore-never-joins.md) | high | fixed | A region that was added after a restore might never join |
| [3861](bug-3861-a-join-succeeds-though-its-start-is-dropped.md) | critical | fixed | A join succeeded though its start was then dropped |
| [3900](bug-3900-javas-old-batch-was-stored-twice.md) | high | fixed | A batch that Java retried behind five newer ones was stored twice |
| [3901](bug-3901-an-abandoned-commit-landed-last.md) | medium | fixed | A Kafka commit that its client had given up replaced later ones |
| [3902](bug-3902-a-new-leader-reorders-records-without-idempotence.md) | critical | **open** | A change of leader reorders the records of a producer without idempotence |
| [3903](bug-3903-an-overrules-hole-cannot-always-be-placed.md) | low | fixed | A broker cannot always tell where an overrule's hole begins |
| [3920](bug-3920-a-script-forbade-a-repeat-at-a-heal.md) | low | fixed | A script forbade a repeat that a heal allows |
| [3922](bug-3922-short-lived-standbys-kept-no-places.md) | medium | fixed | Standbys that each lived for under 7 s kept no places |
| [3923](bug-3923-a-join-just-after-a-heal-gets-expired.md) | medium | **open** | A join just after a long split is told that a live group has expired |
| [3924](bug-3924-a-join-waits-for-another-regions-backlog.md) | low | fixed | A join waited for another region's backlog |
| [3925](bug-3925-a-passing-standby-stops-a-new-groups-home.md) | low | fixed | A standby that came and went in a split stopped a new group's home |
| [3930](bug-3930-a-repair-refused-a-copy-for-its-tombstones.md) | critical | fixed | A repair refused a copy for ever, for tombstones that hid nothing |
| [3940](bug-3940-status-was-healthy-with-every-region-retired.md) | medium | fixed | `status` was healthy once two regions had retired each other |
| [3941](bug-3941-status-was-healthy-with-hung-disks.md) | medium | fixed | `status` was healthy while an idle region's disks had hung |
| [3942](bug-3942-status-was-healthy-with-a-full-node.md) | medium | fixed | `status` was healthy with a full node |
| [3943](bug-3943-status-said-nothing-of-a-stuck-drain.md) | low | fixed | `status` had no warning of a stuck drain |
| [3944](bug-3944-status-ignored-the-authority.md) | medium | fixed | `status` was healthy while nodes trusted different authorities |
| [3945](bug-3945-a-broken-install-left-half-a-program.md) | medium | fixed | A broken `deploy/install` left half a program |
| [3946](bug-3946-a-stored-batch-was-refused-as-its-secret-was-revoked.md) | critical | fixed | A stored Kafka batch was refused for good as its secret was revoked |
| [3947](bug-3947-status-vouched-for-files-that-a-node-had-not-read.md) | low | fixed | `status` was healthy before a node had read its new files |
| [3970](bug-3970-a-running-client-misnamed-a-new-region.md) | medium | fixed | A running client called a new region `region-3` |
| [3971](bug-3971-a-clocks-leap-passes-for-a-queue.md) | low | **open** | A leap of a node's clock passes for a queue |
| [3972](bug-3972-copies-wait-for-a-bucket-that-is-down.md) | low | fixed | Remote entries wait for a bucket that is down |
| [3980](bug-3980-the-pacer-stayed-at-its-least-rate.md) | medium | fixed | The pacer stayed at its least rate |
| [4000](bug-4000-a-stored-offset-named-another-record.md) | critical | fixed | A stored offset named another record after a restore, or in another region |
| [4020](bug-4020-a-kafka-group-took-lost-commits-for-none.md) | critical | fixed | A Kafka group took lost commits for none |
| [4021](bug-4021-without-tokens-a-client-trimmed-kafkas-groups.md) | critical | fixed | Without tokens, a client could trim Kafka's groups |
| [4022](bug-4022-the-old-home-took-a-moved-group-back.md) | high | fixed | `group move` succeeded, and the old home took the group back |
| [4040](bug-4040-kafkas-consumers-got-an-atomic-entry-once-for-each-partition.md) | critical | fixed | Kafka's consumers got an atomic entry once for each partition, unmarked |
| [4041](bug-4041-delete-records-erased-a-compacted-topics-live-keys.md) | critical | fixed | DeleteRecords erased a compacted topic's live keys |
| [4042](bug-4042-a-search-by-time-gave-the-start-of-copied-history.md) | critical | fixed | A search by time gave the start of copied history |
| [4060](bug-4060-an-overrule-left-half-an-atomic-entry.md) | critical | fixed | An overrule left half of an atomic entry, and told nobody |
| [4080](bug-4080-throttling-was-called-a-loss.md) | critical | fixed | The throttling of one prefix was reported as lost data |
| [4100](bug-4100-a-users-header-was-taken-for-the-sdks.md) | critical | fixed | A user's header was acknowledged, and then missing from reads |
| [4101](bug-4101-a-guard-outside-the-bookmark-was-dropped.md) | critical | fixed | A guard on a shard outside the bookmark was dropped |
| [4102](bug-4102-an-entry-could-carry-another-shards-key.md) | critical | fixed | A read by key lacked an entry with that key |
| [4103](bug-4103-the-last-entry-of-a-key-was-another-keys.md) | critical | fixed | The last entry of a key was another key's |
| [4104](bug-4104-an-http-append-could-precede-what-its-caller-had-read.md) | critical | fixed | An HTTP append could precede what its caller had read |
| [4105](bug-4105-a-client-with-no-region-wrote-to-the-first.md) | high | fixed | A client that named no region wrote to the first |
| [4120](bug-4120-a-region-of-one-node-acknowledged-one-copy.md) | high | fixed | A region of one node acknowledged one copy, with `min_replicas` at 2 |
| [4121](bug-4121-two-regions-sold-one-seat.md) | high | fixed | A state machine in two regions sold one seat twice |
| [4122](bug-4122-a-commit-covered-an-entry-whose-handler-had-failed.md) | medium | fixed | A commit covered an entry on which the application had failed |
| [4123](bug-4123-the-sample-ledger-trimmed-its-history.md) | medium | fixed | The sample ledger trimmed its own history |
| [4140](bug-4140-a-survey-refused-a-retention-that-came-ahead.md) | test | fixed | A lifetime's survey refused a retention that came ahead of the log |
| [4145](bug-4145-oldest-skipped-past-a-trim.md) | high | fixed | A read from `oldest` skipped entries beyond a trim that came from another region |
| [4146](bug-4146-a-former-member-never-renewed-its-lease.md) | high | fixed | A former member never renewed its lease, so its records could not be read |
| [4147](bug-4147-an-overrule-that-loses-nothing-leaves-a-gap.md) | medium | fixed | An overrule that loses nothing can leave a gap |
| [4150](bug-4150-an-overrule-marked-only-known-topics.md) | critical | fixed | An overrule marked only the topics that its lane remembered |
| [4151](bug-4151-a-gap-hid-a-topics-size.md) | medium | fixed | A gap hid a topic's size |
| [4180](bug-4180-kafkajs-could-not-leave-an-offset-that-was-out-of-range.md) | high | fixed | Kafkajs could not leave an offset that was out of range |
| [4181](bug-4181-a-commit-of-0-was-below-the-oldest-offset.md) | critical | fixed | A commit of 0 was below the oldest offset |
| [4182](bug-4182-trimmed-records-counted-as-repeats.md) | high | fixed | Trimmed records counted as repeats |
| [4183](bug-4183-a-filtered-commit-hid-the-repeats-that-were-left.md) | critical | fixed | A filtered commit hid the repeats that were left |
| [4184](bug-4184-a-rollback-made-a-kafka-group-skip.md) | critical | fixed | A rollback made a Kafka group skip |
| [4185](bug-4185-a-numbered-shard-takes-another-regions-offset.md) | critical | fixed | A numbered shard takes another region's offset |
| [4186](bug-4186-asking-for-the-last-records-of-a-short-partition-failed.md) | high | fixed | Asking for the last records of a short partition failed |
| [4200](bug-4200-a-bare-prefix-was-given-its-whole-frame.md) | low | fixed | A bare prefix was given its whole frame |
| [4320](bug-4320-remains-skips-an-entry-that-offsets-count.md) | low | fixed | After a restore, a read of what remains could skip an entry that offsets still counted as kept |
| [4340](bug-4340-deletions-held-back-the-backup.md) | medium | fixed | Deletions held back the backup |
| [4341](bug-4341-replays-downloaded-their-neighbours.md) | medium | fixed | A replay downloaded its neighbours' entries |
| [4342](bug-4342-reads-on-the-disks-queued-for-the-bucket.md) | medium | fixed | Reads of what the disks had queued for the bucket |
| [4343](bug-4343-a-deleted-topic-stayed-in-the-bucket.md) | medium | fixed | A deleted topic stayed in the bucket for ever |
| [4344](bug-4344-a-search-by-time-downloaded-the-topic.md) | medium | fixed | Kafka's search for a recent time downloaded the whole topic |
| [4410](bug-4410-a-new-node-led-no-lane.md) | medium | fixed | A node that was added after a burst led no lane |
| [4411](bug-4411-a-backlog-crawled-over-a-long-round-trip.md) | low | fixed | A backlog crawled over a round trip of 1.5 s |
| [4412](bug-4412-a-wait-for-a-core-passed-for-a-slow-disk.md) | medium | fixed | A wait for a core passed for a slow disk, and held up a catch-up |
| [4436](bug-4436-a-share-counted-compressed-entries-as-room.md) | medium | fixed | A split's share counted `retain_bytes` as room on the disk |
| [4445](bug-4445-no-way-on-after-a-loss-in-a-parent.md) | high | fixed | After a loss in a parent, a reader was sent past all of the child's entries |
| [4446](bug-4446-grow-failed-during-an-election.md) | low | fixed | `admin grow` failed during an election |
| [4470](bug-4470-a-restore-refuses-a-place-that-it-kept.md) | low | **open** | A restore refuses a place that was read after a power cut |
| [4471](bug-4471-small-records-are-compacted-before-their-trim.md) | low | fixed | Small records are compacted shortly before their trim |
| [4485](bug-4485-a-real-stamp-of-a-new-lane-was-called-forged.md) | low | fixed | A real stamp of a new lane was called forged |
| [4486](bug-4486-a-rewrite-deleted-an-object-that-still-held-records.md) | critical | fixed | A rewrite deleted an object that still held earlier records |
| [4487](bug-4487-a-reader-skipped-entries-when-a-raise-met-a-deletion.md) | high | fixed | A reader skipped entries when a raise met a deletion |
| [4500](bug-4500-oldest-passed-an-entry-that-had-lost-its-admission.md) | medium | fixed | In a restored region, `oldest` passed an entry that had lost its admission |
| [4501](bug-4501-a-head-refused-a-stamp-of-a-lane-it-had-not-heard-of.md) | low | fixed | A head refused a real stamp of a lane that it had not heard of |
| [4502](bug-4502-links-called-a-stamp-of-a-new-lane-unknown.md) | low | fixed | `links` and `offset_of` called a real stamp of a new lane unknown |
| [4503](bug-4503-a-context-lost-its-causes-on-a-new-lane.md) | low | fixed | A context lost its causes on a new lane |
| [4504](bug-4504-a-bookmark-from-a-missing-lane-waited.md) | low | fixed | A bookmark from a lane that the region lacks waited until its timeout |
| [4505](bug-4505-a-gap-overtook-earlier-entries.md) | high | fixed | A gap overtook the earlier entries of other lanes |
| [4506](bug-4506-an-overruled-epoch-lane-admitted-anew.md) | high | fixed | An overruled epoch lane admitted anew what it had lost |
| [4507](bug-4507-an-overruled-lane-never-copied-what-was-admitted.md) | medium | fixed | An overruled lane never copied what its region had admitted |
| [4508](bug-4508-the-way-past-a-gap-skipped-a-bundle.md) | medium | fixed | The stamp that leads past a gap skipped a whole bundle |
| [4509](bug-4509-a-lane-opened-on-recent-snapshots.md) | medium | fixed | A lane opened on recent snapshots that lacked half of an atomic entry |
| [4520](bug-4520-small-records-kept-large-messages-in-memory.md) | medium | fixed | Small records kept large messages in memory |
| [4530](bug-4530-kafkas-connections-were-capped-in-silence.md) | medium | fixed | Kafka's connections were capped in silence |
| [4531](bug-4531-compressed-batches-held-up-other-producers.md) | medium | fixed | A few compressed batches held up their token's other producers |
| [4532](bug-4532-atomic-appends-stormed-an-overloaded-region.md) | medium | fixed | Atomic appends stormed an overloaded region with retries |
| [4540](bug-4540-a-weak-node-was-given-the-hottest-seat.md) | medium | fixed | A weak node that had been relieved was given the hottest seat |
| [4541](bug-4541-a-busy-reader-may-stay-behind.md) | medium | fixed | A busy reader that fell behind could stay behind |
| [4550](bug-4550-a-pause-of-the-disks-thread-shrank-the-window-for-copies.md) | medium | fixed | A pause of the disk's thread shrank the window for copies |
| [4551](bug-4551-each-page-listed-the-rest-of-its-extent.md) | low | fixed | Each page of some shards listed all the rest of its extent |
| [4552](bug-4552-a-reader-stopped-for-three-seconds-in-a-catch-up.md) | low | **open** | A reader stopped for three seconds in a catch-up |
| [4570](bug-4570-a-stored-batch-was-acknowledged-with-no-offset.md) | low | fixed | A stored batch was acknowledged with no offset |
| [4571](bug-4571-each-new-coordinator-renewed-a-dead-kafka-member.md) | medium | fixed | Each new coordinator renewed a dead Kafka member |
| [4572](bug-4572-a-replaying-kafka-groups-commits-held-up-its-heartbeats.md) | medium | fixed | A replaying Kafka group's commits held up its heartbeats |
| [4573](bug-4573-a-broker-with-tokens-never-learned-a-clients-name.md) | medium | fixed | A broker with tokens never learned a Kafka client's name |
| [4590](bug-4590-a-seed-expected-an-owner-to-know-of-others-appends.md) | test | fixed | A seed expected a name's owner to know of another region's appends |
| [4596](bug-4596-a-bookmark-in-the-first-bundle-went-to-the-bucket.md) | low | fixed | A read from a bookmark in the disk's first bundle went to the bucket |
| [4610](bug-4610-a-new-numbered-key-was-too-old.md) | medium | fixed | A new numbered key was too old at another node |
| [4611](bug-4611-an-old-disk-passed-for-erased.md) | medium | fixed | An old disk passed for erased |
| [4640](bug-4640-a-read-by-key-passed-over-older-transfers.md) | high | fixed | A read of one key passed over older transfers |
| [4650](bug-4650-a-seed-destroyed-every-copy-of-three-records.md) | test | fixed | A seed destroyed every copy of three records, and expected no loss |
| [4660](bug-4660-a-count-left-out-a-lane-that-it-heard-of-late.md) | medium | fixed | A count left out a lane that its client heard of late |
| [4670](bug-4670-status-showed-no-lag-while-no-manifest-named-a-rewrite.md) | medium | fixed | Status showed no lag while no manifest named a rewrite |
| [4680](bug-4680-idle-clients-kept-the-files-that-a-new-token-needed.md) | low | fixed | Idle clients kept the files that a new token needed |
| [4681](bug-4681-a-broker-kept-a-topics-old-configs.md) | low | fixed | A broker kept a topic's old configs |
| [4740](bug-4740-a-consumer-kept-a-topics-old-codec.md) | low | fixed | A consumer kept a topic's old codec |
| [4741](bug-4741-a-window-stayed-cautious.md) | low | fixed | A window stayed cautious for ever |
| [4760](bug-4760-a-pause-was-taken-for-a-split.md) | critical | fixed | A pause was taken for a split, and a group was created twice |
| [4762](bug-4762-a-failed-lookup-left-a-commit-at-0.md) | high | fixed | A failed lookup left a commit of 0 below the oldest offset |
| [4763](bug-4763-a-producer-that-may-not-read-timed-out.md) | medium | fixed | A producer that may not read timed out on a stored batch |
| [4764](bug-4764-a-blocked-channel-went-unreported-beside-a-cut.md) | medium | fixed | A blocked channel went unreported while the link's other direction was cut |
| [4765](bug-4765-a-relays-offer-was-taken-for-the-whole-backlog.md) | critical | fixed | A relay's offer was taken for the whole backlog, and a group was created twice |
| [4766](bug-4766-a-slow-region-was-taken-for-split-off.md) | critical | fixed | A slow region was taken for split off, and a group was created twice |
| [4790](bug-4790-the-chaos-run-took-a-mark-for-a-false-lag.md) | low | fixed | The chaos run took a mark of order for a false lag |
| [4800](bug-4800-a-wiped-node-keeps-filling-its-small-disk.md) | low | **open** | A wiped node keeps filling its small disk |
| [4810](bug-4810-a-slow-bucket-lets-a-catch-up-fill-the-disks.md) | medium | **open** | A slow bucket lets a catch-up fill the disks |
| [4815](bug-4815-held-entries-outgrew-the-gateways-budgets.md) | medium | fixed | Held entries outgrew the gateways' budgets |
| [4816](bug-4816-one-sample-decided-for-good.md) | medium | fixed | One sample decided for good whether a segment compresses |
| [4820](bug-4820-a-replica-that-was-behind-hid-the-way-past-a-gap.md) | medium | fixed | A replica that was behind hid the entries after a gap |
| [4830](bug-4830-a-backup-that-the-simulator-had-harmed.md) | test | fixed | The simulator called a backup sound that lacked an object it had deleted |
| [4840](bug-4840-an-old-pong-passes-for-a-long-round-trip.md) | low | **open** | An old pong passes for a long round trip |
| [5001](bug-5001-a-healthy-backup-cannot-be-restored.md) | critical | fixed | A healthy backup cannot be restored |
| [5002](bug-5002-a-region-is-retired-with-the-only-copy.md) | critical | fixed | A region is retired with the only copy |
| [5003](bug-5003-a-drain-calls-the-only-copy-unneeded.md) | critical | fixed | A drain calls the only copy unneeded |
| [5004](bug-5004-a-node-misses-the-founding-of-a-region.md) | critical | fixed | A node misses the founding of a region |
| [5005](bug-5005-a-bucket-in-use-is-named-for-deletion.md) | critical | fixed | A bucket in use is named for deletion |
| [5006](bug-5006-one-keys-bookmark-trims-other-keys.md) | critical | fixed | One key's bookmark trims other keys |
| [5007](bug-5007-an-abandoned-request-acts-on-later-state.md) | critical | fixed | An abandoned request acts on later state |
| [5008](bug-5008-refused-appends-expire-kept-entries.md) | critical | fixed | Refused appends expire kept entries |
| [5009](bug-5009-a-deletion-in-a-split-takes-acknowledged-appends.md) | critical | fixed | A deletion in a split takes acknowledged appends |
| [5010](bug-5010-a-longer-retention-does-not-protect-a-cut-off-region.md) | critical | fixed | A longer retention does not protect a cut-off region |
| [5011](bug-5011-a-rolled-back-region-expires-what-only-it-has.md) | critical | fixed | A rolled-back region expires what only it has |
| [5012](bug-5012-a-healthy-backup-needs-a-lost-object.md) | critical | fixed | A healthy backup needs a lost object |
| [5101](bug-5101-a-member-gets-erased-entries-from-read-ahead.md) | critical | fixed | A member gets erased entries from read-ahead |
| [5102](bug-5102-a-new-region-gets-erased-entries.md) | critical | fixed | A new region gets erased entries |
| [5103](bug-5103-an-erasure-misses-entries-that-it-names.md) | critical | fixed | An erasure misses entries that it names |
| [5104](bug-5104-an-erasure-is-called-finished-without-proof.md) | critical | fixed | An erasure is called finished without proof |
| [5105](bug-5105-an-erasure-leaves-objects-in-the-live-bucket.md) | critical | fixed | An erasure leaves objects in the live bucket |
| [5106](bug-5106-a-versioned-bucket-is-not-named-after-an-erasure.md) | critical | fixed | A versioned bucket is not named after an erasure |
| [5107](bug-5107-an-erasure-misreports-what-it-took.md) | critical | fixed | An erasure misreports what it took |
| [5201](bug-5201-two-regions-create-one-group.md) | critical | fixed | Two regions created one group |
| [5202](bug-5202-the-repeat-of-a-stored-commit-is-called-refused.md) | critical | fixed | The repeat of a stored commit was called refused |
| [5203](bug-5203-a-piped-append-precedes-what-it-read.md) | critical | fixed | A piped append preceded what it had read |
| [5204](bug-5204-a-guard-misses-a-tag-that-is-not-a-key.md) | critical | fixed | A guard misses a tag that is not a key |
| [5205](bug-5205-an-untagged-entry-is-invisible-to-guards.md) | critical | fixed | An untagged entry is invisible to guards |
| [5206](bug-5206-a-guarded-append-precedes-what-its-bookmark-read.md) | critical | fixed | A guarded append precedes what its bookmark read |
| [5207](bug-5207-unlike-declarations-sell-a-seat-twice.md) | critical | fixed | Unlike declarations sell a seat twice |
| [5208](bug-5208-a-per-key-group-reorders-a-keys-transfers.md) | critical | fixed | A per-key group reordered a key's transfers |
| [5209](bug-5209-one-keys-bookmark-makes-another-reader-skip.md) | critical | fixed | One key's bookmark makes another reader skip |
| [5210](bug-5210-a-start-at-a-time-gives-earlier-entries.md) | critical | fixed | A start at a time gives earlier entries |
| [5211](bug-5211-a-reader-from-oldest-skips-after-it-has-caught-up.md) | critical | fixed | A reader from oldest skips after it has caught up |
| [5212](bug-5212-an-added-region-gives-effects-without-causes.md) | critical | fixed | An added region gave effects without their causes |
| [5213](bug-5213-an-exclusion-leaves-half-an-atomic-entry.md) | critical | fixed | An exclusion leaves half an atomic entry |
| [5214](bug-5214-a-copied-entry-loses-its-named-keys.md) | critical | fixed | A copied entry loses its named keys |
| [5215](bug-5215-a-reused-key-acknowledges-another-transfer.md) | critical | fixed | A reused key acknowledges another transfer |
| [5216](bug-5216-an-emptied-bookmark-file-replays-everything.md) | critical | fixed | An emptied bookmark file replays everything |
| [5217](bug-5217-a-read-by-key-lacks-an-entry-with-that-key.md) | critical | fixed | A read by key lacks an entry with that key |
| [5218](bug-5218-an-expired-group-begins-again.md) | critical | fixed | An expired group began again in silence |
| [5219](bug-5219-a-stalled-http-read-goes-past-its-end.md) | critical | fixed | A stalled HTTP read goes past its end |
| [5220](bug-5220-a-quota-lands-a-paused-clients-append-late.md) | critical | fixed | A quota lands a paused client's append late |
| [5301](bug-5301-offset-0-skips-a-recreated-topic.md) | critical | fixed | Offset 0 skips a recreated topic |
| [5302](bug-5302-a-recreated-topic-reuses-offsets-after-an-overrule.md) | critical | fixed | A recreated topic reuses offsets after an overrule |
| [5303](bug-5303-a-moved-kafka-group-skips-kept-records.md) | critical | fixed | A moved Kafka group skips kept records |
| [5304](bug-5304-a-recreated-topic-makes-a-group-skip.md) | critical | fixed | A recreated topic makes a group skip |
| [5305](bug-5305-a-move-to-a-lower-numbering-corrupts-state-stores.md) | critical | fixed | A move to a lower numbering corrupts state stores |
| [5306](bug-5306-sarama-skips-from-another-regions-offset.md) | critical | **open** | Sarama skips from another region's offset |
| [5307](bug-5307-a-moved-streams-table-lacks-rows.md) | critical | fixed | A moved Streams table lacks rows |
| [5308](bug-5308-a-moved-merged-group-repeats-a-record.md) | critical | fixed | A moved merged group repeats a record |
| [5309](bug-5309-the-seek-by-time-skips-after-a-move.md) | critical | fixed | The seek by time skips after a move |
| [5310](bug-5310-an-added-region-chooses-other-primary-copies.md) | critical | fixed | An added region chooses other primary copies |
| [5311](bug-5311-a-stored-batch-is-refused-on-its-retry.md) | critical | fixed | A stored batch is refused on its retry |
| [5312](bug-5312-a-broker-goes-by-stale-state.md) | critical | fixed | A broker goes by stale state |
| [5313](bug-5313-a-producers-token-changes-groups-commits.md) | high | fixed | A producer's token changes groups' commits |
| [5314](bug-5314-late-and-dead-members-disturb-kafkas-groups.md) | high | fixed | Late and dead members disturb Kafka's groups |
| [5401](bug-5401-a-split-that-reaches-its-share-collapses-the-cluster.md) | high | fixed | A split that reaches its share collapses the cluster |
| [5402](bug-5402-a-compacted-backlog-fills-the-other-region.md) | high | fixed | A compacted backlog fills the other region |
| [5403](bug-5403-redials-keep-a-healed-link-full.md) | high | fixed | Redials keep a healed link full |
| [5404](bug-5404-a-throttled-disk-is-given-lanes-again-and-again.md) | high | fixed | A throttled disk is given lanes again and again |
| [5405](bug-5405-a-large-region-never-finds-its-relay.md) | high | **open** | A large region never finds its relay |
| [5406](bug-5406-a-mended-link-is-not-taken-again.md) | medium | **open** | A mended link is not taken again |
| [5407](bug-5407-the-first-entry-of-a-small-backlog-is-late.md) | medium | **open** | The first entry of a small backlog is late |
| [5501](bug-5501-frozen-clients-block-others-appends.md) | high | **open** | Frozen clients block others' appends |
| [5502](bug-5502-stalled-followers-block-http-appends.md) | high | **open** | Stalled followers block HTTP appends |
| [5503](bug-5503-listing-topics-exhausts-a-brokers-memory.md) | high | fixed | Listing topics exhausts a broker's memory |
| [5504](bug-5504-one-fetch-of-a-merged-topic-exhausts-a-brokers-memory.md) | high | fixed | One fetch of a merged topic exhausts a broker's memory |
| [5505](bug-5505-the-binary-form-ignores-limits.md) | high | **open** | The binary form ignores limits |
| [5506](bug-5506-idle-clients-keep-a-restarted-region-down.md) | high | **open** | Idle clients keep a restarted region down |
| [5507](bug-5507-a-large-group-never-settles-after-a-pause.md) | high | **open** | A large group never settles after a pause |
| [5508](bug-5508-a-busy-shard-runs-out-of-idempotency-keys.md) | high | **open** | A busy shard runs out of idempotency keys |
| [5509](bug-5509-large-appends-flood-a-region-with-resends.md) | high | **open** | Large appends flood a region with resends |
| [5510](bug-5510-distant-kafka-clients-evict-each-others-logins.md) | high | **open** | Distant Kafka clients evict each other's logins |
| [5601](bug-5601-go-and-java-stay-on-a-cut-off-node.md) | high | **open** | Go and Java stay on a cut-off node |
| [5602](bug-5602-a-quota-stops-a-go-or-java-group.md) | high | fixed | A quota stops a Go or Java group |
| [5603](bug-5603-a-go-or-java-group-does-nothing-behind-a-balancer.md) | high | **open** | A Go or Java group does nothing behind a balancer |
| [5604](bug-5604-a-shared-session-outgrows-its-url.md) | high | **open** | A shared session outgrows its URL |
| [5605](bug-5605-a-go-or-java-client-is-stranded-by-one-node.md) | high | **open** | A Go or Java client is stranded by one node |
| [5606](bug-5606-an-append-quota-fails-go-and-java-appends.md) | high | fixed | An append quota fails Go and Java appends |
| [5607](bug-5607-go-and-java-fail-on-quiet-keys-and-sick-nodes.md) | high | **open** | Go and Java fail on quiet keys and sick nodes |
| [5608](bug-5608-closing-a-go-or-java-client-misbehaves.md) | high | **open** | Closing a Go or Java client misbehaves |
| [5701](bug-5701-an-abandoned-region-stops-retention.md) | high | fixed | An abandoned region stops retention |
| [5702](bug-5702-a-stopped-parent-blocks-an-added-lanes-readers.md) | high | **open** | A stopped parent blocks an added lane's readers |
| [5703](bug-5703-an-empty-new-lane-stops-a-region.md) | high | **open** | An empty new lane stops a region |
| [5704](bug-5704-no-alert-names-a-lane-that-is-wholly-down.md) | high | **open** | No alert names a lane that is wholly down |
| [5705](bug-5705-two-stopped-lanes-refuse-every-http-append.md) | high | **open** | Two stopped lanes refuse every append that has no context |
| [5800](bug-5800-a-restore-forgot-that-lost-records-had-entries.md) | low | fixed | A restore forgot that lost records had entries |
| [5820](bug-5820-a-polling-reader-got-erased-entries.md) | critical | fixed | A polling reader got erased entries |
| [5821](bug-5821-a-paused-reader-got-erased-entries.md) | critical | fixed | A paused reader got erased entries |
| [5822](bug-5822-a-slow-caller-starved-behind-its-read-ahead.md) | medium | fixed | A slow caller starved behind its read-ahead |
| [5823](bug-5823-a-distant-reader-hung-at-a-trim.md) | high | fixed | A distant reader hung at a trim |
| [5840](bug-5840-a-move-after-an-upgrade-skips-an-atomic-entry.md) | critical | fixed | A move after an upgrade skipped an atomic entry |
| [5860](bug-5860-a-kafka-record-after-a-raise-passes-a-guard.md) | critical | fixed | A Kafka record after a raise passed a guard |
| [5880](bug-5880-an-upgrade-refuses-a-group-that-moved-long-ago.md) | medium | fixed | An upgrade refuses a group that moved long ago |
| [5900](bug-5900-a-keyed-batch-is-told-not-appended.md) | high | fixed | A keyed batch is told "not appended" of entries that are in the log |
| [5901](bug-5901-waiting-appends-change-places.md) | high | fixed | One session's waiting appends change places |
| [5902](bug-5902-two-callers-of-process-on-one-member.md) | high | fixed | Two callers of `process` on one Python member lose and double entries |
| [5903](bug-5903-a-closed-reader-says-it-has-caught-up.md) | medium | fixed | A closed Python reader says that it has caught up |
| [5904](bug-5904-a-thawed-process-makes-old-keys.md) | medium | fixed | A thawed process makes keys that are too old |
| [5905](bug-5905-a-signal-handler-deadlocks-a-state-machine.md) | medium | fixed | A signal handler deadlocks a Python state machine |
| [5906](bug-5906-a-second-process-ignores-its-backlog.md) | medium | fixed | A second `process` ignores its backlog |
| [5907](bug-5907-a-stale-number-does-not-stop-a-writer.md) | medium | fixed | A stale number does not stop a named writer |
| [5908](bug-5908-a-timed-out-read-puts-back-anothers.md) | medium | fixed | A Python read that timed out puts back another thread's |
| [5909](bug-5909-a-batch-fails-at-a-raise-that-is-heard-of-late.md) | low | fixed | A batch fails at a raise that its client hears of late |
| [5910](bug-5910-a-time-with-a-bad-zone-is-taken-as-utc.md) | low | fixed | A time with a malformed zone is taken as UTC |
| [5911](bug-5911-a-number-given-to-another-shard-seems-committed.md) | medium | **open** | A lost number that is given to another shard seems committed |
| [5912](bug-5912-a-signal-handlers-bookmark-skips-an-entry.md) | high | fixed | A signal handler's bookmark or commit skips an entry |
| [5920](bug-5920-a-lost-stamp-skips-new-entries-after-a-restore.md) | critical | fixed | A lost stamp skips new entries after a restore |
| [5921](bug-5921-a-moved-backup-lacked-its-undo-log.md) | high | fixed | A healthy backup in a new bucket was refused |
| [5922](bug-5922-a-restore-undid-a-deletion-inside-its-point.md) | critical | fixed | A restore undid another region's deletion inside its point |
| [5923](bug-5923-a-slow-bucket-stops-the-backup.md) | high | fixed | A slow bucket stops the backup |
| [5930](bug-5930-atomic-appends-overrun-the-reserve.md) | high | **open** | Atomic appends overrun the reserve |
| [5931](bug-5931-a-read-from-oldest-has-a-hole-after-a-failover.md) | critical | fixed | A read from oldest has a hole after a failover |
| [5932](bug-5932-a-debug-check-judged-forged-records.md) | test | fixed | A debug check judged forged records |
| [5940](bug-5940-an-old-topics-offset-is-taken-in-another-region.md) | critical | **open** | An old topic's offset is taken in another region |
| [6100](bug-6100-an-overrule-lowers-offsets-unnoticed.md) | critical | fixed | Offsets that fall only by an overrule go unnoticed |
| [6101](bug-6101-a-kafka-groups-generations-begin-again.md) | low | fixed | A Kafka group's generations begin again |
| [6102](bug-6102-sarama-skips-in-a-recreated-topic.md) | critical | fixed | Sarama skips in a recreated topic |
| [6103](bug-6103-a-deleted-topics-commit-keeps-a-group-out.md) | medium | fixed | A deleted topic's commit keeps a group out of an earlier region |
| [6104](bug-6104-a-fetch-that-waits-gives-trimmed-records.md) | high | fixed | A fetch that waits for its quota gives trimmed records |
| [6105](bug-6105-a-cut-off-broker-reorders-records.md) | critical | fixed | A broker that is cut off reorders librdkafka's records |
| [6120](bug-6120-a-follower-from-oldest-skips-after-it-has-caught-up.md) | critical | fixed | A follower from oldest skips after it has caught up |
| [6121](bug-6121-a-slow-clock-hides-new-entries-from-a-read.md) | critical | **open** | A slow clock hides new entries from a read from a time |
| [6122](bug-6122-a-reused-numbered-key-appends-part-of-a-batch.md) | medium | fixed | A reused numbered key appends part of a batch |
| [6123](bug-6123-a-suspended-node-serves-trimmed-entries.md) | high | fixed | A suspended node serves trimmed entries |
| [6124](bug-6124-a-quota-doubles-and-drops-saramas-records.md) | critical | fixed | A quota doubles and drops sarama's records |
| [6200](bug-6200-a-changed-retention-strands-a-retiring-region.md) | high | fixed | A changed retention strands a retiring region |
| [6201](bug-6201-a-retirement-overlooks-what-a-changed-retention-keeps.md) | critical | fixed | A retirement overlooks what a changed retention keeps |
| [6202](bug-6202-a-client-keeps-the-routes-of-a-forgotten-growth.md) | high | fixed | A client keeps the routes of a forgotten growth |
| [6204](bug-6204-a-retirement-overlooks-trims.md) | critical | fixed | A retirement overlooks trims |
| [6205](bug-6205-put-back-entries-escape-an-erasure.md) | critical | fixed | Entries that Python put back escape an erasure |
| [6206](bug-6206-a-retirement-is-refused-for-entries-that-do-not-exist.md) | low | **open** | A retirement is refused for entries that do not exist |
| [6207](bug-6207-a-client-panics-when-a-split-is-forgotten.md) | high | fixed | A client panics when a split is forgotten |
| [6208](bug-6208-a-tiny-disk-stays-full.md) | medium | **open** | A tiny disk stays full |

<!-- end -->

## Earlier bugs

These are in the order that they were written down.

- **BUG-1, low**. **A waiting lane did not say for whom.** With every member dead and one restarted, `status` said only that the lane
  needed "every member". Found by the process test of `admin overrule`. It now names the other members.
  Test: `a_lane_that_cannot_be_sure_of_its_log_waits_until_it_is_overruled`.
- **BUG-2, low**. **A port with a full backlog looked free.** The local cluster tested a port by connecting to it, and a listener that
  never accepts stops answering. Found by the test of `dev --port`. It now binds the port, as a node will.
  Test: none of its own.
- **BUG-3, medium**. **After a cut in one direction, remote entries took up to 27 s to flow.** An idle connection still got its pulses
  and looked healthy, so a link's eight were found dead one at a time, as each was next used. Found by the chaos
  workload's time to catch up. An idle connection now sends a probe for each pulse to count.
  Test: `a_link_that_is_cut_either_way_is_dialled_afresh`.
- **BUG-4, critical**. **A new controller could forget a generation that had committed.** A promise to a forming controller is not on disk.
  A node that promised, restarted and then served the old controller was not asked again, so if the old leader also lost
  its map, acknowledged entries could be lost. Found by review, and shown by a script. Forming now needs two rounds in a
  row that the same runs answer.
  Test: `a_new_controller_hears_again_from_a_node_that_restarted_after_its_promise`.
- **BUG-5, high**. **A lane could wait for good behind a sealed head.** A new head seals the old one before its map is on any disk. If
  that map died with the controller, the old head was idle while the surviving map showed a healthy lane. Found by
  review. A sealed head that the map still names now asks to be replaced.
  Test: `a_head_that_was_sealed_by_a_generation_which_no_map_names_asks_to_be_replaced`.
- **BUG-6, high**. **A client could wind a clock on without limit.** It may push a lane a second ahead, and a lane that heard of this
  took it as its own time and lent a further second. In hours of one epoch, ticks would have wrapped. Found by review.
  The lead now ends at half of the range.
  Test: `a_clock_that_hears_of_a_very_late_tick_lends_no_further_lead`.
- **BUG-7, high**. **A client could fill a head's memory in four ways.** Waiting appends were weighed without their shard lists. Waiting
  reads and ends kept selections of any length. A fence's answer of up to 32 KiB was weighed as 64 bytes. Writers that
  never settled kept 4,096 receipts each, without a total. Found by review, and each has a test. All are now weighed,
  refused or shed.
  Tests: `a_long_shard_list_counts_against_the_room_for_waiting_appends`, `a_selection_that_the_lane_could_not_have_is_refused_instead_of_kept`, `the_answers_to_fences_count_against_a_stalled_lane_s_room`, `writers_that_never_settle_cannot_fill_the_lane_s_memory`.
- **BUG-8, medium**. **A reader fell ever further behind an overloaded region.** Each look ahead crossed every slow hold again. Found by
  profiling `sennit bench`. [The search now resumes where it stopped](05-the-client-merges.md).
  Test: `holds_that_are_all_slow_do_not_make_a_reader_fetch_its_stream_over_and_over`.
- **BUG-9, medium**. **A heal could take over a second.** Records lost in a cut were pulled again only after an idle keep-alive and a
  fixed 700 ms. Found by the simulator's check of promise 9. The wait now follows how much is outstanding, and records
  that were given up for lost are still taken, so a wrong guess costs only a repeat.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-10, medium**. **A relay with nothing to give was kept for a second.** A head tried its sources one by one, a timeout each, even after
  the heal. Found by the same check. A head in doubt now asks them all at once what they have.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-11, high**. **A trimmed copy could not be read during a split.** A trim kept its last record's holds only if that was the tip, so
  a region that adopted it had a tip without a watermark, and sent its readers elsewhere until the link healed. Found
  by the simulator's check of promise 8. Retention now reads those holds before it deletes them.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-12, critical**. **A controller could be formed under a lower incarnation than the last.** Promises were kept only in memory. After a
  power cut with the founder's disk lost, clients ignored the new routes for ever, and an old copy of that disk could
  have outranked the true map. Found by the simulator's liveness phase. A promise is now on disk before it is given.
  Test: `a_client_follows_a_controller_that_is_formed_after_its_founder_lost_its_disk`.
- **BUG-13, critical**. **A keyed append could happen twice.** A client that was behind a key's date lowered the date for its own attempt, and
  so had it stamped below. Once the lane forgot the key, a repeat with the true date looked new. Found by the simulator's
  check that an append is committed once. Every attempt is now stamped above the key's date.
  Test: `a_key_is_appended_once_even_by_a_client_that_is_behind_its_date`.
- **BUG-14, medium**. **Batches behind a "too old" one waited for their timeout.** That answer is in no record, so the lane still saw a gap.
  Found by the simulator's check of promise 8. The client now resends them at once, or fails them for a named writer.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-15, critical**. **A trimmed entry could be given false links.** A page said that its seek fell among trimmed records by naming their
  links, which says nothing if they had none. Found by the simulator, which compares links with the true log. It is now
  an `Option`.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-16, test**. **The checker saw a cycle that was none.** It took an atomic entry delivered on one shard to precede later appends on
  all of its shards, which is promised only once it is acknowledged. Found by the simulator. It now goes shard by shard.
  Test: `a_delivery_on_one_shard_does_not_place_an_atomic_entry_on_another`.
- **BUG-17, high**. **A region made anew did not know that the old one was retired,** so its retention would have waited for ever. Found
  in `status` after running the recipe for a lost region. The recipe now ends by retiring the old region again.
  Test: `a_region_that_was_not_told_of_a_retirement_learns_of_it`.
- **BUG-18, critical**. **A read to the end could miss a remote atomic entry** that had been delivered on another of its shards, if its own
  lane had not yet heard of the admission. Found by the simulator's check of promise 5. The read now asks the epoch lane
  too, or every lane if that one is down.
  Test: `a_read_to_the_end_has_a_remote_atomic_entry_that_was_delivered_on_its_other_shard`.
- **BUG-19, low**. **Two forged numbers overflowed:** a receipt's lead in a record, and a page's index in the client. Found by the fuzzer,
  and a panic only with overflow checks on. Both now saturate.
  Test: `no_hostile_input_causes_a_panic_or_a_large_allocation`.
- **BUG-20, high**. **A controller could lead for ever and decide nothing.** A member won an election while its own removal was under way,
  and `raft-rs` let it go on leading but dropped its proposals. Found by the simulator, with two nodes draining. Such a
  leader now steps down.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-21, high**. **On a full disk, a reader could stop a lane.** Records are then spaced out, and the wait was counted from the last
  message of any kind, so a stream of barriers put it off for ever. Found by the simulator's check of promise 8. It now
  counts from the last record.
  Test: `readers_asking_for_the_end_do_not_starve_a_lane_whose_disks_are_full`.
- **BUG-22, high**. **Admitted entries could be stranded on a former member.** New members looked for remote streams only among themselves
  and abroad. Found by the simulator, with the origin destroyed. They now ask the region's other nodes too.
  Test: `new_members_copy_admitted_entries_from_a_former_one_when_the_origin_is_gone`.
- **BUG-23, high**. **Retention could stop for ever after a region was retired.** Its last epochs were copied only in part, so no one could
  admit them, and the oldest segment waited for that. Found by the simulator's liveness phase, with a quota. They are now
  written off once the survivors have agreed for three seconds on what they have.
  Test: `retention_goes_on_past_what_a_retired_region_shipped_only_in_part`.
- **BUG-24, high**. **A full disk could stay full.** A segment that began with long tails stayed open until it was twice their size, which
  with appends refused it never became. Found the same way. Only the present tails count now.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-25, medium**. **A reader gave up on a lane that was answering,** if it had far to go to the end of a hold. Found by the simulator's
  last read, with a tiny buffer. A page with more behind it now counts as progress.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-26, medium**. **A new region could learn of a retirement only from the operator,** and `status` did not say that it had not. Hails
  now carry retirements. A region adopts one unless the retired region has answered it in the last five seconds, or
  someone has retired the teller. Until it has, `status` is not healthy.
  Tests: `a_region_that_was_not_told_of_a_retirement_learns_of_it`, `no_one_is_retired_by_hearsay_while_it_answers_nor_on_the_word_of_the_retired`.
- **BUG-27, high**. **Atomic appends overshot a full disk.** A participant never looked at its own disk, nor a decider once it had begun.
  Found by running the recipes. Either now ends the attempt with a refusal. `status` called all this healthy, and no
  longer does.
  Test: `an_atomic_append_is_refused_if_any_of_its_lanes_has_a_full_disk`.
- **BUG-28, medium**. **The last 26 atomic appends into a full region ended as unknown.** The likely cause is that of the reader who could
  stop a lane, above. A follower too full to copy is prodded at every tick, so only a draft of 512 KiB, which is 26 entries of
  20 KB, still became a record. A script now has this case.
  Test: `a_lane_still_answers_while_a_full_follower_copies_nothing`.
- **BUG-29, medium**. **A node that had lost its lanes never got them back,** whether it had been passed over, restarted or wiped. A move had
  to be worth 6% of a node's load, and with 17 even lanes on 4 nodes each is 5.9%. Found by running the recipes. Half of
  an average lane is now enough.
  Test: `a_node_that_lost_its_lanes_gets_its_share_back`.
- **BUG-30, medium**. **A segment that a burst had stretched was recycled for ever,** so a disk held twice what retention allowed. Found by a
  process test. Such a segment is now deleted.
  Test: `a_segment_that_a_burst_stretched_gives_its_space_back`.
- **BUG-31, low**. **An idle node woke 437 times a second,** since every lane, pull and connection kept its own time. Keep-alives now
  share a beat, and none is rarer. Over 15 s of a default `sennit dev` on a busy 32-core machine, three times each, a
  node went from 416-437 wake-ups a second and 2.8-2.9% of a core to 252-267 and 1.6-2.0%, and the link proxies from
  10% to 3-5%.
  Test: none of its own.
- **BUG-32, medium**. **On real sockets, a heal could still take over a second.** Dialling costs two round trips, which the simulator leaves
  out. A head then waited for the answer to a hail, threw away the records on their way from its last source, and, if a
  head had moved during the cut, waited for one more link to be dialled. Found by [the audit](../testing/audit/README.md). A new
  connection now counts as an answer, those records are taken, and the links are dialled during the cut. A plain heal
  fell from about 0.8 s to 0.65 s. On a machine with twice the work that it has cores for, some still miss.
  Test: the audit.
- **BUG-33, high**. **A node that died in a region's first moments stopped some lanes until it returned.** A lane's first head had to hear
  from every node. Found by a node test that failed once in 150 runs. The controller now waives that when every node's
  heartbeat shows nothing of the lane.
  Test: none of its own.
- **BUG-34, high**. **A node with no lanes could stay full for ever.** A former member never learned what became of its tail, so each
  checkpoint wrote it again, out of retention's reach. Found by the simulator's liveness phase, with a quota. It now asks
  the head, commits what was committed, and drops the rest.
  Test: `a_former_member_gives_up_a_tail_that_was_never_committed`.
- **BUG-35, medium**. **A node panicked at a lane state that passed its checksum and did not decode,** as another release's might. Found by
  review. It now refuses to start, says why, and writes nothing to its log.
  Test: `a_state_that_passes_its_checksum_and_does_not_decode_is_a_start_up_error`.
- **BUG-36, high**. **Regions that filled their disks in a split waited for each other for ever.** Found by the simulator.
  [Each now stops at its share](23-room-for-the-others.md).
  Test: `regions_that_append_all_they_can_in_a_split_heal_without_more_space`.
- **BUG-37, medium**. **A writer could fail to open by fencing itself.** Each repeat of its first request made a newer incarnation, so with
  answers slower than resends it began again until its timeout, writing records all the while. Found by the simulator,
  where that filled a disk. A head now gives a repeat the same incarnation.
  Test: `a_writer_opens_though_every_answer_is_slower_than_its_resends`.
- **BUG-38, medium**. **Rivals for one name could fence each other until their timeouts,** if answers were slow. Each had repeated a request,
  so took the other's incarnation for its own doing and began again. Found the same way. Each now does so only twice.
  Test: the simulator check that found it.
- **BUG-39, medium**. **A reader with a tiny buffer took minutes over a few hundred atomic appends.** Its look ahead had room for one ending,
  so it crossed the stream again for each hold. Found by the simulator's last reads. It now has at least 2 KiB.
  Test: the simulator check that found it.
- **BUG-40, critical**. **A reader that outlived its region spliced two histories.** On 48 machines, a tail failed once with "an entry is
  behind its stream's watermark". The logs showed that it was a straggler: 24 s before, a script had wiped every disk
  and started the next run under the same cluster id, and the new streams had just overtaken the old cursors. Done on
  purpose with three nodes, that gave the same error in two runs of four, and in the others the tail went on in
  silence. A pong now carries the region's birth, a client does not listen to a node with another, and its readers end
  with an error that says so. Saved bookmarks and contexts carry only the cluster's id, so a new cluster still needs a
  new one, as `sennit init` gives it.
  Test: `a_reader_that_outlives_every_disk_is_told_and_gets_nothing_of_the_next_history`.
- **BUG-41, critical**. **An old run in a recycled segment could pass for a new one,** if a disk lost a write and the two had the same place
  and length. Found by review while looking for the bug above, and never seen. The index now repeats each run's
  checksum, at four bytes a run, and older indexes are rebuilt at start-up.
  Test: `an_old_run_that_shows_through_a_lost_write_is_not_served`.
- **BUG-42, high**. **A node could halt for want of its spare file,** if the log's writer took it just as retention deleted it. Found by
  the same review, and never seen.
  Test: none of its own.
- **BUG-43, high**. **Overload fed itself in six ways, and a planned move stalled appends for a second.** Found on 48 machines:
  see [its own entry](52-overload-must-not-feed-itself.md).
  Test: `a_client_that_hears_of_a_move_before_the_head_does_waits_for_no_timeout`.
- **BUG-44, test**. **The benchmark reported a lost entry that was not lost.** With `--start-at`, a part sent the append that was due at
  zero as soon as it was ready, before another machine's tail had opened. The trace showed it delivered before the start.
  Test: none of its own.
- **BUG-45, medium**. **A sound append could be refused as forged.** A deposed head denied its context, the link then failed, and the denial
  was still believed a second later. Found by the simulator's check that refusals are deserved. It must now be recent.
  Test: the simulator check that found it.
- **BUG-46, high**. **A node with no lanes kept its copies for ever.** It saw no more admissions, so its retention took its own region to
  be lagging. Found by the simulator's liveness phase, once a backlog showed as full. It now hails the epoch lane's head.
  Test: the simulator check that found it.
- **BUG-47, high**. **A client could ignore the true routes for ever.** With every disk that knew of a controller lost or rolled back, the
  next had a lower incarnation. Found by the simulator's liveness phase. Clients now follow the best that a connected
  node offers, and other regions take any other incarnation.
  Test: the simulator check that found it.
- **BUG-48, medium**. **A source that could not hear its puller was kept for two seconds.** Records from beyond a hole went on arriving, and
  each ended the doubt. Found by the simulator's check of promise 8, with a one-way cut. Those no longer count.
  Test: the simulator check that found it.
- **BUG-49, test**. **The simulator destroyed the last good copy of a record.** It took a disk with flipped bits for whole because every
  record could be read. The scrubber then found its index damaged, and the rebuild could not prove one commit, whose mark
  was damaged too. Such a disk is now scrubbed before it is counted on.
  Test: none of its own.
- **BUG-50, medium**. **A heal took over a second if the cut had lost megabytes.** So much was given 700 ms to arrive, which with two round
  trips was too long. Found by the simulator's check of promise 9. It is now 400 ms.
  Test: the simulator check that found it.
- **BUG-51, medium**. **A sound context could still be refused as forged.** A cut-off head that had been deposed went on denying its
  successor's stamps. Found by the simulator (seed 535828). A denial now waits for a committed record, like every other
  answer.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-52, test**. **The simulator destroyed a lane's last good copy.** It judged a damaged disk as it would be after a power cut, which
  brought back a deleted segment. Sennit rightly waited for an operator (seed 43766). A damaged disk now counts only if
  it would serve with a cut and without one.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-53, high**. **A named writer's batch could wait for one that would never come.** The batch before it was refused, the lane then
  forgot the writer, and the client never settles past a refusal. Found by the simulator (seed 50401). An interrupted
  writer's batches are now refused without waiting for their turn.
  Test: `an_interrupted_writer_s_batch_does_not_wait_for_a_forgotten_refusal`.
- **BUG-54, medium**. **A heal could still take over a second if the cut had lost megabytes.** Credit shrank to its least during the wait
  for the lost records, so fetching 7 MB took three round trips. Found by the simulator (seed 61851). A feed that starts
  afresh now gets the credit that it had earned, once, up to 8 MiB.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-55, high**. **A burst overshot a region's share of the disk, and the regions then waited for each other for ever.** What retention
  holds back was weighed every 100 ms, in which a small disk takes a whole share. Found by the simulator (seed 46278). It
  is now also weighed as each segment begins.
  Test: `a_burst_in_a_split_is_cut_off_at_what_the_other_regions_can_hold`.
- **BUG-56, medium**. **A slow follower could be sent a record twice, and a new one could wait a second for its first.** The head guessed
  from a follower's progress whether a message was lost, and held back repeats for a time that grew with their size. So
  a transfer that came before its follower had the new map was ignored, and not repeated for a second. Now a follower
  asks for what it lacks, and a nudge travels behind the records that it asks about. No timer is left.
  Test: `a_follower_that_is_only_slow_is_sent_nothing_twice`.
- **BUG-57, low**. **Equal states had different bytes.** A hash map was written in its own order, so a replica that took over two open slots
  seemed to the model checker to have drifted. No answer was wrong. Maps are now written in the order of their keys.
  Test: the model checker.
- **BUG-58, high**. **A region kept its history and lost its birth.** Two disks were wiped, and a flipped bit took the map from the third.
  The region went on under a new birth, and old clients shunned it for ever. Each lane's first record now has the birth
  too. Found by the simulator.
  Test: the simulator check that found it.
- **BUG-59, critical**. **A region made anew acted on a late message from its former life.** Node ids are the same and generations begin
  again, so a proposal from the dead region passed for a later head's. Messages about lanes now carry the region's birth.
  Found by the simulator.
  Test: `a_node_from_another_life_of_the_region_is_not_heard_until_it_returns`.
- **BUG-60, high**. **Rebuilding a damaged index lost a readable record if its commit mark was damaged too.** Found by the simulator. Any
  committed record now vouches for the earlier ones of its generation, and a rebuild takes such witnesses from the rest
  of the segment, and from memory or the next checkpoint. A record with no witness left cannot be told from one that was
  superseded, so it is still a gap to be filled from a peer, and never a guess.
  Test: `a_rebuilt_index_keeps_a_record_whose_commit_mark_is_damaged`.
- **BUG-61, high**. **A catch-up over a full link never ended.** Records that had queued for 400 ms were taken for lost and pulled again,
  which lengthened the queue. Found by healing a split over 400 Mbit/s. [Older traffic from the same node now counts as
  progress](61-catching-up.md), and each false alarm lengthens the wait.
  Test: `records_that_are_only_slow_are_taken_when_they_come`.
- **BUG-62, critical**. **A page could skip entries.** After a crash a packed bundle can go beyond its stream's tip. If the replica then took
  another's state at a record inside it, a reader at the tip got the bundle's header without its entries. Found by review,
  and shown by putting bundles in the store's model, which had none. The page now has the rest of the bundle.
  Test: `pages_are_exact_however_bundles_overlap`.
- **BUG-63, critical**. **A segment could be deleted before the bundle that replaced its records was durable.** A power cut then left a gap
  where there had been synced records. Found the same way. What a bundle replaces now counts as held until it is durable.
  Test: the store's model.
- **BUG-64, low**. **A trim could go beyond a local tip, and was then ignored at start-up,** which left expired records as a gap. Found by
  that model (seed 140714). Such a trim now stops at the tip.
  Test: the store's model.
- **BUG-65, medium**. **A replica could say that it lacked records that it had.** With a bundle first in its cache, it asked its disk only as
  far as the bundle's first record. Found by that model.
  Test: the store's model.
- **BUG-66, high**. **Regions could still fill their disks and wait for each other for ever.** The simulator's surges found it (seed 4701), and
  for a while were wrongly kept off disks with a quota. There were three causes: a burst was taken before the backlog was
  weighed, each restart lent a node another share, and records without entries took a block each.
  [All three are fixed](23-room-for-the-others.md), the surges are back, and the simulator no longer adds space to any disk.
  Test: `restarts_in_a_split_lend_a_region_no_further_share_of_its_disks`.
- **BUG-67, high**. **A failover during a split had healthy nodes thrown out of their lanes.** The head had copies beyond what was admitted,
  a new gateway could fetch those only from the origin, and after four seconds it was blamed for lagging. Lanes were left
  with two replicas. Found by the audit, whose next fault then destroyed both disks of one. A follower is now expected to
  have only what is admitted or what its gateway has.
  Test: `a_gateway_that_joins_in_a_split_is_not_blamed_for_what_it_cannot_fetch`.
- **BUG-68, medium**. **With TLS, a heal took a round trip longer, which promise 9 could not spare.** After a cut a link waited for its
  greeting before it sent anything, in case the callee was not really there. Found by the audit. A TLS handshake shows as
  much, so the link now sends straight after it.
  Test: the audit.
- **BUG-69, critical**. **A copy could go on from a log that had lost its tip.** After an `overrule` that loses shipped records, a copy must
  stop. It compared generations only with a record that began just after its tip, and a bundle may begin before. Found by
  review, and shown by a test. A bundle now says where each generation in it opened. The error is also logged once, where
  it was logged at every tick.
  Test: `a_copy_goes_on_only_if_its_origin_still_has_its_tip_however_the_records_are_bundled`.
- **BUG-70, medium**. **A heal could take over a second while the origin's retention was at work.** Records without entries are dropped whether
  or not they were copied. A copy that was told of such a trim pulled again from beyond it, and a round trip later it had
  moved on. Found by the simulator once small disks had surges (seed 7348765). The feed now goes on beyond the trim unasked.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-71, high**. **A thin link still filled with repeats,** because every pull that began again was granted megabytes. Found by the audit,
  and explained by counting. [Word that records were sent now queues behind them](66-full-links.md).
  Test: `a_thin_link_is_not_filled_with_repeats`.
- **BUG-72, medium**. **After a heal, a gateway could stay on a relay for ten seconds.** Found by listing each feed's progress. It now keeps
  asking the origin, and returns when that answers.
  Test: `a_relay_is_left_as_soon_as_the_origin_answers`.
- **BUG-73, high**. **A drain could wait for ever.** When a member died during a move, the lane stayed marked as moving, and four such marks
  kept any other move from beginning. Found by review, and shown by a script. The mark now goes with the surplus member.
  Test: `a_drain_goes_on_after_the_node_that_was_taking_over_has_restarted`.
- **BUG-74, high**. **A slow head had its healthy followers dropped, and atomic appends starved behind it.** Found on separate machines, and
  [explained behind capped links](67-slow-is-not-dead.md).
  Test: `an_attempt_is_not_given_up_for_a_lane_that_is_only_slow`.
- **BUG-75, medium**. **A catch-up never sped up if its reads took over 10 ms.** Found by reading the code after a lag grew on separate
  machines, and [shown by a test](66-full-links.md).
  Test: none now, since that pacing has been [replaced](88-one-scheduler.md).
- **BUG-76, medium**. **With TLS, a heal on a busy machine took over a second.** Found by the audit, and explained by a profile: the libraries had
  [chosen a dear curve](68-the-dear-curve.md).
  Test: `peers_shake_hands_in_one_round_trip_on_cheap_curves`.
- **BUG-77, medium**. **Lanes could share a full link unevenly.** Found in review, [in a model](67-slow-is-not-dead.md).
  Test: none now, since that window has been [replaced](88-one-scheduler.md).
- **BUG-78, low**. **The balancer gave a lane to the first node that would do,** and then moved it again. Found by
  [timing old and new in turn](65-machines-differ.md#a-move-that-was-made-twice).
  Test: `a_replica_that_leaves_a_busy_node_goes_to_the_least_busy`.
- **BUG-79, high**. **A replay could stop for good at one epoch.** Where two bundles had overwritten part of an extent, a seek by clock could begin
  too early and end before its target. A reader of admissions got an empty page, and asked the same replica the same thing
  until its timeout. Nothing was lost or wrong. Found by chaos, once, and not by 700 replays of the disks that it kept; seeking
  every epoch on those disks then failed at just the one where the reader had stopped. The store now reads on. Its random
  tests had asked only that a page reach the seek's *index*, and found this at once when they asked for the whole seek.
  Test: `a_seek_by_clock_goes_on_past_what_is_left_of_an_overwritten_extent`.
- **BUG-80, critical** (loses data, was F4). **A region that started on empty folders served as a new, empty log.** A region is now
  [founded by a command](87-restored-regions.md). Test: `a_region_whose_disks_are_all_empty_waits_for_them`.
- **BUG-81, critical** (wrong answer, was F5). **A region that was restored from snapshots delivered an effect without its cause.** It now
  [finds out, and stops](87-restored-regions.md). Tests: `sim/tests/sim/restored_regions.rs`.
- **BUG-82, high** (outage, was F10). **One missing node stopped a whole region, reads included.** History stays readable, and the node
  [can be excluded](86-going-on-without-a-node.md). Tests: `sim/tests/sim/missing_nodes.rs`, and the model checker.
- **BUG-83, critical** (could lose data, was F10a). **`admin forget` took a node that was serving, and `admin enlist` claimed to undo it.** Both are now
  refused, the first by the controller too. Test: `enlisting_undoes_an_exclusion_and_a_running_node_is_never_struck_out`.
- **BUG-84, critical** (lost data, was F6). **An idempotency key vouched for any entry.** With other shards or another body it was acknowledged and dropped, or
  appended again in another lane. [A key now has one lane and a fingerprint](72-keys-in-immutable-runs.md). Tests:
  `a_key_is_refused_to_other_shards_and_to_other_data`, `testing/sim/tests/sim/keys.rs`, and the model checker.
- **BUG-85, critical** (duplicate, was F6). **A key was forgotten after 65,536 others,** which took seconds. It now lasts ten minutes, and a full table pushes back.
  Tests: `a_key_lasts_ten_minutes_while_clocks_leap_and_every_disk_is_replaced_and_then_expires`, and one simulator seed in eight.
- **BUG-86, critical** (wrong answer, was F6). **A retry of a committed keyed append was told "not appended".** [It never is now](73-a-keyed-append-is-never-refused.md).
  Tests: `a_keyed_append_that_is_refused_or_never_sent_is_unknown_and_holds_up_no_other` and `no_failure_of_a_keyed_request_is_called_refused`.
- **BUG-87, medium** (wrong answer, was F7). **Lag was wrong on quiet lanes.** It was the difference of two records' times, so a 3 s split showed 26 s,
  and the metric stayed 0 while an entry was stuck. [The origin now measures it](77-the-origin-measures-lag.md). Tests:
  `testing/sim/tests/sim/status.rs`, every simulator seed, and `every_alert_fires_when_its_trouble_is_real`.
- **BUG-88, high** (outage, was F8). **Regions lost each other once one's nodes had all been replaced** and the other restarted.
  [Addresses are now saved and passed on](76-nodes-save-and-pass-on-addresses.md). Tests: `testing/sim/tests/sim/addresses.rs`, and
  `regions_keep_in_touch_when_every_node_is_replaced_and_old_cluster_files_stay` on real processes.
- **BUG-89, high** (outage, was F9). **A region that was replaced before another had heard from it was never found** (seeds 5022816 and 5042821 of
  0.2). It looked like F8, but no restart was needed, and saving addresses would not have helped. The new node's hails arrived,
  and the callee had no address to answer them at. A hail now carries one. Test:
  `a_region_that_was_replaced_before_it_was_ever_heard_from_is_found`.
- **BUG-90, medium** (late heal, was F9). **A burst that was lost in a short cut flowed 1.2 s after the heal** (seed 5047101). Noticing the loss took
  0.6 s. The new pull had 1 MiB of credit, which grows once a round trip, and the first epoch held 10 MB. Nothing is admitted
  until an epoch is whole, so that cost two more round trips. A feed to another region now finishes its first epoch without
  waiting for credit, up to 32 MiB. A larger first window for every lane was rejected, since [thin links](66-full-links.md) need
  it small. Test: `a_burst_that_was_lost_in_a_short_split_flows_within_a_second_of_the_heal`, which took 1.11 s before.
- **BUG-91, medium** (slow read, was F9). **A reader with a small buffer crossed its stream again for each open reservation** (seed 5064525). The first
  guess was that the test's two minutes were unfair to a one-byte buffer. But the reader had asked 8,800 times for 730 records.
  A look ahead's least room was 2 KiB, which one entry can fill, and entries that earlier ones had found counted against it.
  Each now adds at least 16 entries. In `a_reader_with_a_small_buffer_does_not_cross_a_stream_again_for_each_large_atomic_entry`,
  11,215 reads became 5,039 with room for 16 in all, and 740 with 16 more each time. No test's limit was changed.
  Test: the one named above.
- **BUG-92, medium** (wrong answer). **`status` was healthy while a lane could commit nothing,** if the controller had no better replicas to give it.
  Found by [the check of `status`](78-status-is-checked.md). A head now reports a stall of 1.5 s, which also fires
  `SennitLaneWaiting`. Test: `a_lane_that_cannot_commit_and_cannot_fail_over_is_not_healthy`.
- **BUG-93, medium** (wrong answer). **`status` was healthy while a new node answered but had not joined,** and lanes were short of the replica that it
  would hold. Found by the same check. It is now a problem. Test: `each_kind_of_trouble_is_named`.
- **BUG-94, low**. **A node that died before it joined could not be forgotten,** so `status` called it down for ever. Found by the same
  check. The order now gives it a place in the map. Test: `a_node_that_died_before_it_joined_can_be_forgotten`.
- **BUG-95, high** (outage, was F18). **One token could take a node's connections, read slots or memory.** They are now
  [shared fairly](74-fair-shares-not-quotas.md). Tests: `fairness`, in `node/tests` and in `protocol/src/tests`.
- **BUG-96, high** (outage, was F18a). **HTTP pages that were never taken were not counted,** and 400 of them took a node to 14 GiB. A page now
  holds permits until it is sent. Test: `pages_that_are_never_taken_are_counted_and_give_way`.
- **BUG-97, high** (outage, was D1). **Release 0.1 panicked on 0.2's folders,** since the format's version had not risen. It is now 2, and each release
  keeps its format's schema. Test: `what_a_release_spoke_is_still_spoken`.
- **BUG-98, medium** (misleading, was D2). **Read errors left no log line, and `status` healthy.** Test: `a_failed_read_is_counted_and_reported`.
- **BUG-99, high** (outage, was D3). **A record that was damaged on every replica made all of its lane's replays time out.** Its readers are
  [now told](75-when-a-record-is-lost.md), and others go on. Tests: `cli/tests/processes/damage.rs`.
- **BUG-100, critical** (wrong answer, was D4). **A mistyped `--context` file silently dropped the causal wait.** It is now noted, or refused. Test:
  `a_missing_context_or_bookmark_is_noted_or_refused`.
- **BUG-101, low** (was D5). **Commands panicked on a closed pipe, and `dev` overwrote `node.toml`.** Tests: `no_command_panics_on_closed_pipes`
  and `edits_and_comments_outlive_a_change_of_what_is_generated`.
- **BUG-102, critical** (could lose data, was D1). **`admin drain` could return while the node held a lane's only copy.** It believed any map that named
  other members, even before the lane had opened on them, and the runbook then forgets the node. Found by
  [the recipes](80-recipes-are-faults.md) in the simulator. A drain now ends only once every lane serves without the node, under
  a controller that has a leader. Test: `a_drain_is_complete_only_once_the_lanes_serve_without_the_node`.
- **BUG-103, critical** (was F1). **Replacing disks deleted retained history.** A rebuilt node's oldest segment held the newest entries. Deleting it
  trimmed all before them, and peers adopted that trim. Now [only a lane's log moves a trim](70-a-lane-commits-its-trim.md).
  Test: `replacing_every_disk_in_turn_keeps_the_retained_history`, and the simulator's `kept` check.
- **BUG-104, critical** (was F2). **One replica's trim spoke for all.** After a node was added and another drained, the new node trimmed most of the
  window and told readers so. The same fix; a replica that lacks untrimmed records says "elsewhere".
  Test: `a_new_node_trims_no_more_than_the_others_and_a_drained_one_frees_its_disk`.
- **BUG-105, high** (was F3). **A replay from the start did not say that the start was gone,** and the error for a trimmed bookmark advised such a replay.
  Reads now start at the beginning, and fail. Test: `a_read_from_the_beginning_fails_only_if_its_own_shards_lost_entries`.
- **BUG-106, medium** (related to BUG-104). **A read of what is left skipped entries that were still there.** It moved its start in every lane to the clock of
  one lane's last trimmed record. It now moves to the newest entry that its shards lost. Test: the simulator's `kept` check.
- **BUG-107, critical** (wrong answer, was F5a). **A reader that outlived a restore went on in the new history, and skipped some of it.** The lane now
  [checks the last record that it was sent](87-restored-regions.md#what-is-left). Test:
  `a_reader_that_outlives_a_restore_is_told_and_gets_nothing_of_the_new_history`.
- **BUG-108, high** (hang, was F10b). **A read to the end that could not find its end followed a busy shard for ever,** because each new entry counted
  as progress. It now fails with `EndUnknown`. Test: `a_read_that_cannot_find_its_end_does_not_follow_a_busy_shard_for_ever`.
- **BUG-109, medium** (related to BUG-104). **A reader could be told "trimmed" of an entry that it had already had,** when its read was sent again from an
  earlier place. It now asks again from its watermark. Test: the simulator's `kept` check (seed 101778).
- **BUG-110, medium**. **Retention could keep a whole admitted backlog, and a small disk then stayed full.** It dates remote records at the
  ends of local extents, and one extent of tiny records could admit any amount. What a record admits now counts towards its
  extent's size (seed 3083). The fix of BUG-120 has since replaced that.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-111, critical** (wrong answer, was F5b). **A session, context or bookmark from a restored region's lost history was taken to mean the new one,** so an effect was
  delivered without its cause. Stamps now have [anchors](87-restored-regions.md#anchors). Tests:
  `a_session_that_outlives_a_restore_appends_nothing_without_its_cause`, `contexts_and_bookmarks_are_honoured_only_where_their_history_is`.
- **BUG-112, critical** (wrong answer, was F5c). **A third region admitted some lanes of each history.** It now needs [one history on all lanes](87-restored-regions.md#one-history-on-all-lanes).
  Test: `a_third_region_never_admits_some_lanes_of_each_history`.
- **BUG-113, critical** (lost entries, was F5d). **A restored region acknowledged appends in the moment before it heard from the others.** It now waits up to 1.5 s.
  Test: `a_restored_region_acknowledges_nothing_if_the_others_are_slow_to_answer`.
- **BUG-114, low** (was F4a). **Clients of an unfounded or stopped region waited out their timeout, and `admin found` went ahead when no other region answered.**
  Both now fail, and say why. Test: `a_region_is_founded_once_and_stops_if_it_comes_back_on_old_disks`.
- **BUG-115, critical** (lost entries, was F4b). **One disk with only the region's first map, beside empty ones, began an empty log unasked.** Such a disk now counts as empty.
  Test: `a_map_from_before_the_first_record_does_not_found_the_region_again`.
- **BUG-116, low**. **Once all nodes but one were forgotten, `status` wanted one replica while lanes needed two.** Lanes were right to wait, and `status` now says why.
  Test: `forgetting_all_nodes_but_one_does_not_lower_the_replicas_that_an_append_needs`.
- **BUG-117, critical** (wrong answer, was F5e). **The command line's `--context` files had no anchors,** so a restored region took them. Found by hand on `sennit dev`.
  Test: `a_region_is_founded_once_and_stops_if_it_comes_back_on_old_disks`.
- **BUG-118, medium** (misleading error, was F5f). **If the lost history's controller was the later one, its clients, contexts and bookmarks timed out** instead of being refused.
  Test: `a_lost_history_is_recognised_though_its_controller_was_newer_than_the_restored_one`.
- **BUG-119, critical** (could lose data, was S1). **An epoch was admitted on the word of a disk that had been replaced.** The new disk counted as whole, since
  nothing was admitted yet, so `status` let the operator replace the other. The origin then trimmed the entries (seed 20119339). Only a
  lane's present generation can now vouch for a copy. Test: `an_epoch_is_not_admitted_on_the_word_of_a_disk_that_has_been_replaced`.
- **BUG-120, high** (outage, was S2). **A backlog that was admitted at once could fill a disk for good** (seeds 20114027 and 20137635). The size horizon now
  [enters admissions](100-the-size-horizon-enters-admissions.md). Test: `a_backlog_that_one_admission_brought_is_trimmed_in_part`.
- **BUG-121, high** (outage, was S3). **`admin exclude` could leave a lane waiting for the excluded node.** A new leader kept that node in new generations
  for one failure timeout, and no other disk could account for those (seeds 20107195, 20107283 and 20120131).
  Test: `no_new_generation_names_an_excluded_node`.
- **BUG-122, high** (outage, was C1). **Disks stayed full if every member of a lane was a learner with a full disk.** Only a former member had the oldest
  records, and the head asked only members to work out a trim. It now asks every node. Test: `retention_trims_a_lane_whose_history_is_all_on_former_members`, and mutant 84.
- **BUG-123, high** (outage, was S4). **A lane could fail to open for ever.** Its uncommitted records took longer than the failure timeout to reach a follower,
  which was blamed, and the next generation sent them again (seeds 21005574 and 21403366). Each such generation now doubles the next one's time.
  Test: `a_lane_opens_though_its_uncommitted_records_take_longer_than_a_failure_timeout_to_send`.
- **BUG-124, medium** (late, was S5). **A burst of 48 MiB in one epoch was paced as a backlog,** and nothing flowed for over a second (seeds 21501501, 21002813 and 21051965).
  A feed now advances at least as fast as its stream was written ([131](131-shipping-on-noisy-machines.md)). Test: `an_epoch_with_a_large_burst_is_not_paced_as_a_backlog_for_long`.
- **BUG-125, medium** (wrong answer, was S6). **A client with stale routes said that a running region's folders were empty** (seed 21357692 and nine more).
  It timed its wait for `admin found` by the clock, and now counts answered pings. Test: `a_stalled_connection_does_not_count_as_waiting_for_the_region_to_be_founded`.
- **BUG-126, low** (was S7). **Routes that arrived late replaced a node's newer ones,** and appends were then retried for ever (seed 21156179). Only the simulator
  reorders a connection. Test: `routes_that_arrive_late_do_not_replace_newer_ones`.
- **BUG-127, medium** (slow, was S8). **A reader with tiny pages made a round trip for each record without entries** (seed 21204781). A page from the disk now reads at least
  a block. Test: `a_small_page_passes_over_records_that_have_no_entries`.
- **BUG-128, high** (outage, was S9). **A large checkpoint kept its segment open after the states had shrunk, and a small disk full** (seed 21408046). While space is short,
  the states are measured again. Test: `a_checkpoint_of_states_that_have_shrunk_does_not_keep_the_disk_full`.
- **BUG-129, high** (was F11). **One slow disk degraded its region for as long as it lasted, and `status` said healthy.** Each move copied a history, so the node kept most of
  its lanes. It now loses all of them: see [journal 99](99-slow-nodes-are-set-aside-and-probed.md). Test: `a_node_whose_syncs_take_a_second_is_set_aside_until_it_is_cured`.
- **BUG-130, high** (was F12). **One full disk stopped most writes, with room on other nodes.** A full node now loses its lanes as a slow one does.
  Tests: `a_node_with_a_full_disk_has_no_lanes_until_it_has_room` and `no_append_is_refused_while_three_nodes_have_room`.
- **BUG-131, medium** (was F13). **Replays delayed appends by up to a second.** Each got a page in every round, on the protocol thread. They are now
  class 4 work, on the disk's threads. Test: `replays_take_what_appends_leave_of_a_link`.
- **BUG-132, medium** (was F14). **A poll of a quiet shard got slower with time, and many tails cost many times what a few did.** See
  [journal 96](96-tails-share-a-budget-of-writes.md). Tests: `a_poll_of_a_quiet_shard_goes_on_from_where_the_last_one_found_nothing`
  and `many_tails_share_a_budget_of_writes_and_none_waits_long`.
- **BUG-133, medium** (was F15). **A node that was cut from its region only held up shipping for 2 to 4 s.** It went on answering other regions, which heard of no move. New routes are
  now announced. Test: `shipping_goes_on_within_a_second_when_a_node_is_cut_from_its_region_only`, and planted 135.
  The same finding had a pause of 6.6 s after a second split during a catch-up. The pacing of backlogs has since been [replaced](88-one-scheduler.md), and that has no test of its own.
- **BUG-134, high** (was F16). **A rebuild took 43 s for each GiB under a light load,** since a replica had to copy its lane's whole history. Now a new member owes nothing, and repair is
  many to many: see [journal 98](98-the-range-map-is-what-disks-report.md). Test: `a_wiped_or_drained_node_is_rebuilt_from_many_nodes_to_many`.
- **BUG-135, high** (was F17). **A quiet region kept hundreds of times its payload,** nearly all of it padding. See [journal 102](102-packs.md).
  Test: `within_a_minute_a_quiet_log_takes_little_more_than_its_entries_and_then_it_rests`.
- **BUG-136, high** (was F19). **Under heavy atomic load, a region took 45 s to be whole after a node came back.** A node that returns no longer copies what it missed before it serves.
  Test of that: `a_short_absence_copies_no_history`. The journal has no repeat of the original measurement, on a saturated machine.
- **BUG-137, high** (hang). **A reader with a backlog behind a slow link made almost no progress.** Its pages queued for longer than a read's timeout,
  so each arrived after the read had been sent again, and was dropped. A read's window now follows what has lately arrived
  ([journal 90](90-striped-streams.md#what-went-wrong)). Test: `a_reader_on_a_slow_link_is_not_sent_its_backlog_again_and_again`.
- **BUG-138, high** (outage, was S10). **A large record at the front of a stream was never trimmed,** because the sizes that a head reports were thinned past it, and a
  small disk stayed full (seed 22001523). Test: `a_large_record_is_trimmed_among_many_small_ones`.
- **BUG-139, critical** (wrong answer, was S11). **A keyed, conditional append could be given the links of a later epoch.** Its lane stamped it in one record and wrote it in the
  next, and admitted more in the first (seed 23105196). Test: `an_entry_has_its_own_links_though_it_is_written_after_the_record_that_stamped_it`.
- **BUG-140, critical** (wrong answer, was S12). **A topic's count was called final the moment that a region was retired,** and that region's larger one then arrived (seed 23253988
  and three more). It now waits until the region is written off. Test: `a_topic_is_not_settled_while_a_retired_regions_definition_may_be_on_its_way`.
- **BUG-141, medium** (slow, was S13). **A read of the last entries counted them with the client's smallest pages,** and took 0.8 s to begin (seed 23306012).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-142, medium** (speed, never released, was C2). **A busy log under `retain_bytes` compacted the last quarter of every segment** just before its trim took
  it, for 15% of the servers' CPU. Test: `what_a_moving_trim_is_about_to_take_is_not_written_again`.
- **BUG-143, medium** (short of a copy, was S15). **A former member could not store a bundle that went beyond its tip,** and asked for the same range for ever (seed 25652442 and
  about 17 more). It now fetches the lane's state first.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-144, high** (hang, was S16). **A resumed search began in a gap,** so its reader never heard of the records before that, and two nodes sent it to each other (seed 25351726).
  Test: `a_search_that_found_nothing_before_a_gap_can_be_made_again`, and mutant 384.
- **BUG-145, high** (outage, was S17). **A feed answered a trimmed seek with a redirect,** and a new replica went round two remote nodes while its own region had the records
  (seeds 25251146 and 26352267).
  Test: `a_new_gateway_comes_back_to_its_own_region_for_what_the_origin_has_trimmed`, and mutant 385.
- **BUG-146, medium** (misleading, was S18). **`status` was healthy while a range was short of a copy.** An inventory promised records that its member then leapt over (seed 26700761).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-147, high** (hang, was S19). **A drain waited for a merge that no node could take** (seed 26451395).
  Test: `a_drain_does_not_wait_for_a_merge`, and mutant 386.
- **BUG-148, medium** (late, was S20). **In a split, lanes moved dozens of times a second** among nodes that hovered at their share of the disk (seed 26351223). A node that was full
  is now given no lanes for three seconds.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-149, high** (outage, never released, was A1). **After a power cut, a region admitted no remote entry for 70 s,** until an empty disk had been repaired
  (the audit's seed 1). That node led the epoch lane, and needed one old record to check an admission's source. Its request waited behind the lane's
  whole repair, which on a large log takes hours. A request now interrupts a repair, and is stored first.
  Test: `admission_does_not_wait_for_the_repair_of_an_empty_disk`.
- **BUG-150, high** (never released, was R1). **A merge could stay unfinished for ever, and then none of its stream's other ranges was merged.** Either no neighbour could take the range without
  losing a zone, or its records had different holders and so no `replicas` nodes could vouch for them all. The second also kept surplus copies for ever. Found by seeds
  whose lanes roam. See [journal 98](98-the-range-map-is-what-disks-report.md#what-stronger-checks-found), and planted 132 and 133.
  Test: mutants 132 and 133.
- **BUG-151, medium** (never released, was R2). **A drain could be called complete on the word of a node that had just died,** for records written after it left the lane. Found by holding
  `is_drained` to the disks. Test: `a_drain_does_not_count_a_dead_node_for_what_was_written_after_it_left`.
- **BUG-152, medium** (never released, was R3). **Ranges were merged more slowly than a run of failovers made them.** Test: `ten_thousand_failovers_leave_the_range_map_and_start_up_bounded`.
- **BUG-153, medium** (never released, was R4). **A healthy node was set aside when all were slow or overloaded,** and one with syncs of 200 ms kept its lanes for over a second. See
  [journal 99](99-slow-nodes-are-set-aside-and-probed.md). Tests: `no_node_is_set_aside_when_all_are_slow`, `no_node_is_set_aside_when_all_are_overloaded` and
  `a_node_whose_syncs_take_200_ms_is_set_aside_until_it_is_cured`.
- **BUG-154, low** (never released, was U1). **`status` was unhealthy for 0.1 s at each move of a lane,** and said that a range was short of a copy. The member that
  left had its copy, and had yet to verify it. Test: `a_move_for_balance_leaves_no_range_looking_short`.
- **BUG-155, high** (outage, never released, was C3). **A trim that crossed lost records could end one record beyond the one that closes its epoch,** if that one was among them. It dropped no
  entry that had to be kept, since the survey checks each extent's newest. But a region that had copied nothing further would have asked for the dropped record for ever.
  A survey that stopped short of a gap could also tell every shard that it had lost entries. Test: `a_trim_does_not_cross_a_gap_that_may_hold_the_record_that_closes_its_epoch`,
  and storage's model now crosses gaps in every stream. Planted 195.
- **BUG-156, high** (outage, never released, was C4). **`admin exclude` left a lane waiting if it had just been placed on the excluded node and one that had never held it.** That node's disk had no
  record of the lane, and was taken for an empty one. See [journal 86](86-going-on-without-a-node.md#a-member-that-has-no-record-yet), and planted 196 and 197.
  Test: mutants 196 and 197.
- **BUG-157, medium** (short of a copy, was C5). **A member reported a remote stream as copied up to its tip, although a power cut had torn a hole behind that.** An epoch could so be admitted
  without a copy on that member, or on any if all had the same hole. A member that starts with a gap that may not be admitted now fetches the gap's end first. Found by seed 248.
  Test: `a_copy_with_a_hole_reports_no_epoch_until_that_is_filled`, and planted 198.
- **BUG-158, medium** (never released, was U2). **In a quiet region, a healthy node was set aside as lanes moved to another.** The time that a new member took to join
  was counted as a slow commit, and there were no others to outweigh it.
  Tests: `a_move_for_balance_leaves_no_range_looking_short` and `the_time_that_a_member_takes_to_join_is_not_reported_as_a_commit_delay`.
- **BUG-159, high** (in 0.2, was U3). **A web page could append to a node without tokens, or read from it by DNS rebinding.** Only the console's faults checked `Origin` and
  `Host`. See [journal 121](121-pages-are-refused-by-origin-and-host.md). Test: `without_tokens_another_sites_page_can_neither_append_nor_read`.
- **BUG-160, medium** (never released, was G1). **The recipe for a full disk stopped half-way.** No lane takes a full node back after its restart, so the lanes stayed at two replicas,
  and `status --excuse-full-disks` did not excuse that. Test: `a_rolling_restart_gets_past_a_full_node_that_no_lane_takes_back`, and planted 210.
- **BUG-161, critical** (data loss, never released, was T1). **One region's trim could take entries from another.** A bundle that was shipped after a split could begin among records that its
  source had trimmed, and replaced the receiver's own copies. Found by review. A copy now [leaves out such tombstones](114-trimmed-entries-leave-tombstones.md#a-wrong-guess).
  Tests: the first two in `testing/sim/tests/sim/trims.rs`, and planted 174 and 175.
- **BUG-162, low** (never released, was T2). **Just after a trim, a read of the last N could give more than N.** Its search counted a tombstone as one entry, and its read went to a node that
  had yet to hear of the trim. The search now fails by itself. Found by seed 5454.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-163, critical** (loses data, was S21). **Retention dropped entries a few KiB before `retain_bytes` followed them** (seeds 27023547, 27034031 and 27034111). A pack counted all of a bundle
  in each extent that had some of it, and what was left of an extent counted by its share of the records. An estimate now counts as nothing.
  Test: `what_is_left_of_an_extent_or_a_bundle_never_counts_for_more_than_its_size`, and planted 148 and 149.
- **BUG-164, medium** (leak, was S22). **A former member kept trimmed records that damage had left beyond its tip** (seeds 27041352 and 30100533).
  Test: `a_trim_drops_records_that_damage_left_beyond_the_tip`, and planted 154.
- **BUG-165, medium** (late, was S23). **A head held appends for a whole failure timeout for a move that the controller had ruled out,** and only then said that its disks were full
  (seeds 27020311 and 31001997). It waits half as long.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-166, medium** (slow, was S24). **A read that was only queued, for the disk or on a slow link, was sent again to every replica** (seeds 25101880, 20100942 and 33182253).
  A replica now says so. Test: `a_page_that_is_slow_to_cross_is_not_asked_for_again`.
- **BUG-167, medium** (misleading, was S25). **A new disk was whole without an epoch that was admitted, and that its lane had yet to adopt.** It now goes by the epoch lane's inventories too.
  Test: `a_new_disk_is_not_whole_without_an_epoch_that_its_lane_has_yet_to_adopt`, and planted 152.
- **BUG-168, critical** (wrong answer, was S26). **A node that joined a lane again served its copy of a history that the origin had lost.**
  Test: `a_node_with_a_copy_of_a_lost_history_does_not_serve_it_by_joining_the_lane_again`, and planted 151.
- **BUG-169, critical** (wrong answer, was S27). **A guard passed over a change if its bookmark was from a lost history,** whose stamps can lie above the new one's.
  Test: `a_guard_counts_only_from_a_bookmark_of_the_regions_history`, and planted 150.
- **BUG-170, medium** (misleading, was S28). **`status` counted copies that were only promised.** It was healthy on the word of a node that had left its lane without hearing of it (seed 32000541 and
  seven more; planted 153). It called a node drained on that of two members that were about to leap (seed 33080929), or of a node that had released its copy and died (seed 33220349).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-171, medium** (misleading, was S29). **`status` counted holes in what a retired region had sent in part as short of a copy, for ever** (seed 32000153).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-172, medium** (short of a copy, was S30). **A repair refused a bundle that ended with the record that closes the last admitted epoch** (seed 33100121).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-173, low** (untidy, was S31). **A range was never merged if its near end had copies enough,** since its only heir was then no neighbour of the rest (seed 34040390 and five more).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-174, medium** (late, was S32). **A batch waited for the one before it, which its lane had answered and then forgotten,** until its client sent it again (seed 35221765).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-175, low** (untidy, was S33). **Two nodes handed one part of a range to and fro for ever,** since a merge's first heir could not take the rest (seed 32305450).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-176, medium** (slow, was S34). **A read of the last few entries queued for the disk behind long replays,** and searched in steps that were too short (seeds 32305868, 32401436 and 38009964).
  A read with little of its stream left now counts as a tail.
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-177, medium** (misleading, was S35). **`status` was healthy when one node had just found damage and another had just released the same records,** since each knew only of its own (seed 38002896).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-178, critical** (wrong answer, was S36). **A read from a time skipped trimmed entries in silence** (seed 50702721 and three more). Its search took a tombstone's stamp, which is the highest of several,
  and a node that had yet to hear of the trim served the read from there. Test: `a_read_from_a_time_skips_nothing_at_a_node_that_has_yet_to_hear_of_a_trim`, and mutant 280.
- **BUG-179, medium** (leak, was S37). **A former member never asked about trims if the size of what it had left was estimated at nothing** (seeds 50103437 and 50453553).
  Test: the simulator, with its seed in `regressions.txt`.
- **BUG-180, medium** (late, was S38). **A fenced writer's batch waited for a refusal that its lane had forgotten,** and ended as unknown (seed 50551168). Test: `nor_does_a_fenced_writer_s`, and mutant 282.
- **BUG-181, medium** (late, was S39). **A follower that had the new map before its head waited 60 ms for a nudge.** On a busy link it was then set aside for holding up the lane, each time that
  it came back (seed 50100086). Test: `a_follower_that_has_the_map_before_its_head_joins_without_a_nudge`, and mutant 281.
- **BUG-182, high** (outage, was S40). **A region with a bucket admitted nothing more, for ever, after a restart** (seeds 61051907 and 61152252). A member took the records that it had evicted for
  a torn write, and no disk had them any more. Test: `a_member_that_restarts_does_not_take_what_it_evicted_for_a_torn_write`, and mutant 283.
- **BUG-183, medium** (slow, was A2). **A healthy node that had been set aside stayed out for minutes on a busy machine,** since one slow probe began its probation again. A failed probe now costs twice
  what a passed one gains. Test: `a_cured_node_is_taken_back_though_an_fsync_is_slow_now_and_then`.
- **BUG-184, low** (failed to start, was A3). **`sennit dev --port 0` chose ports that the system also gave to outgoing connections,** where that range began below 32,000.
  Test: none of its own.
- **BUG-185, medium** (slow, was V1). **A read of the last few entries of a shard that had gone quiet could fetch its whole history,** and so the console was blank after a large import. Found by
  looking at it. Test: `a_read_of_the_last_few_does_not_fetch_a_long_history_that_has_gone_quiet`.
- **BUG-186, medium** (slow, was V2). **The console read all of the log, each second, if one shard was trimmed among the last entries.** Test: `the_console_reads_only_the_end_of_the_log_after_a_trim`.
- **BUG-187, medium** (missing, was V3). **A group's member over HTTP neither took nor gave a context,** so its caller's other appends could precede their causes. Test: `contexts_carry_causality_into_and_out_of_a_member`.
- **BUG-188, critical** (data loss, never released, was B1). **A restore applied a trim and left out the snapshot behind it.** Trims are now [dated](113-a-backup-dates-its-trims.md). The tests are in
  `testing/sim/tests/sim/buckets.rs`, and the mutants are 200 and 201.
- **BUG-189, critical** (data loss, never released, was B2). **A folder that only a lane's head had passed for a bucket,** and the other replicas evicted their copies (mutant 202).
  Test: mutant 202.
- **BUG-190, medium** (misleading, never released, was B3). **`status` showed no upload lag while the manifest lacked a trim that had overtaken the uploads** (seed 91, as it then was).
  Test: `status_shows_a_lag_until_a_trim_that_overtook_the_uploads_is_in_the_manifest`, and mutant 203.
- **BUG-191, high** (stall, was A4). **A region admitted nothing for a minute while its lanes kept moving,** on a machine that was short of CPU. A node that rejoined a lane took the gap from its
  earlier leap for a torn write, and reported no copy until it had fetched up to 1,024 old records, behind every repair. It was blamed for that after 4 s, which moved more lanes.
  A node now remembers that its copy was whole, a new leap ends the doubt, and records that admission waits for share the link with catch-ups.
  Found by [the audit](../testing/audit/README.md). Test: `admission_does_not_wait_for_a_repair_when_a_node_rejoins_a_lane`.
- **BUG-192, high** (stopped a reader, never released). **A read failed as damaged, though all that it needed was intact** (seed 45003680). The damage was to records that a retired region
  had sent in part, which are never admitted, and `status` called them lost too. Neither is now told of those.
  Test: `damage_to_what_a_retired_region_shipped_only_in_part_fails_no_read`, and mutant 290.
- **BUG-193, medium** (misleading, never released). **`status` showed nothing wrong with a group that a trim had stopped.** A trim applies in one region, and `status` gave another region's view
  in place of the error. Test: `status_warns_of_a_group_that_a_trim_has_overtaken_in_its_own_region`.
- **BUG-194, high** (outage, never released, was B4). **One full disk had thousands of appends refused while other nodes had room.** Plain appends waited for the lane to move, but atomic ones
  were refused at once, and their clients then paused the whole lane. Found with `targets/sick-disks.toml` (mutant 204).
- **BUG-200, critical** (data loss, never released). **A head whose folder was a bare mount point uploaded there, and every replica evicted its copy.** Found by outside testing. A bucket now
  [bears its region's identity, and each node reads what it evicts](170-the-bucket-is-a-holder-that-can-fail.md).
  Tests: `a_head_that_sees_another_bucket_uploads_nothing_to_it`, `a_node_that_cannot_see_an_object_keeps_its_copy`, and mutants 202, 300 and 301.
- **BUG-201, critical** (data loss, never released). **Replaced disks copied nothing that had been uploaded, though the bucket had been emptied,** and `status` said healthy. Found by outside testing.
  Only a node that has evicted a record now counts in place of a copy. Test: `replaced_disks_copy_what_they_have_not_seen_in_the_bucket`, and mutant 302.
- **BUG-202, critical** (data loss, never released). **What a bucket had lost was never uploaded again, and most losses went unnoticed.** Heads now scrub their objects, and commit replacements.
  Tests: the rest of `testing/sim/tests/sim/bucket_losses.rs`, and mutants 303 to 305 and 308.
- **BUG-203, high** (outage, never released). **Small full disks stayed full after the bucket returned.** Eviction had met its target with parts of every segment, which compaction had no room to
  rewrite. A node without room for another segment now evicts all that it can. Found by outside testing. Test: `small_full_disks_take_appends_again_once_the_bucket_is_back`, and mutant 306.
- **BUG-204, critical** (wrong answer, never released). **A restore brought trimmed entries back in silence if a file of cutoffs was lost.** Found by outside testing.
  [A manifest now has all of its lane's trims](171-a-restore-goes-on-to-the-last-point-before-a-loss.md). Test: `a_restore_brings_back_no_trimmed_entry_in_silence`, and mutant 307.
- **BUG-205, high** (never released). **One damaged object or manifest failed a whole restore, and a restore that was killed late could not be run again.** Found by outside testing.
  Tests: `a_restore_names_a_lost_object_and_goes_on_to_the_last_point_before_it`, `a_restore_needs_no_one_manifest`, `a_restore_says_what_is_lost_and_can_be_run_again`.
- **BUG-206, critical** (data loss, never released). **One lost object could hide an earlier replacement.** Found by emptying, and then damaging, the bucket of real nodes under load.
  Test: `a_lost_object_hides_no_replacement`, and mutant 309.
- **BUG-207, critical** (data loss, never released). **When every node's mount was bare, one node marked its folder and committed objects there.** Found by outside testing.
  [Only an operator now marks a bucket](172-only-an-operator-marks-a-bucket.md). Tests: `a_region_whose_mounts_are_all_bare_waits_for_its_bucket`, `a_marked_folder_that_one_node_sees_gets_no_objects`, and mutants 310 and 311.
- **BUG-208, critical** (data loss, never released). **Lost objects hid intact ones of an earlier generation, and a lost replacement hid its originals.** Found by outside testing. A listing now finds every object that
  was ever committed. Tests: `lost_objects_hide_none_of_an_earlier_generation`, `a_lost_replacement_does_not_hide_its_originals`, and mutants 312 and 313.
- **BUG-209, critical** (data loss, never released). **After `exclude`, a restore could give the history that the region had gone on without.** Found by outside testing. A head now deletes that history's manifests and
  cutoffs. Test: `a_restore_gives_the_history_that_went_on`, and mutants 314 and 315.
- **BUG-210, critical** (outage, then loss). **An excluded node that returned with a higher controller epoch stopped every lane,** and `status` said to wipe the nodes that had been serving.
  Found by outside testing. Controller epochs are now [compared by ancestry](174-histories-are-compared-by-ancestry.md).
  Tests: `an_excluded_node_that_returns_with_another_history_disturbs_nothing`, `a_region_that_starts_with_two_histories_waits_for_an_operator_to_choose`.
- **BUG-211, critical** (wrong answer). **A node served its copy of a lost history if that had had more controllers than the admitted one,** or if its lane's members had restarted. Found by
  outside testing. Each node now saves where its copies changed controller epoch. Test: `a_node_with_a_copy_of_a_lost_history_serves_none_of_it`.
- **BUG-212, critical** (wrong answer). **A bookmark that had delivered nothing, the older part of a joined one, and a guard from a bare stamp were not checked against the region's history.** Reads skipped entries, and
  guards passed over changes. Found by outside testing. Tests: `a_bookmark_that_has_delivered_nothing_is_refused_in_another_history`, and the two after it.
- **BUG-213, high** (outage). **A node that returned with lost records showed clients their clock,** after which those clients' appends were refused. Found by BUG-210's script, which tests it.
  A node now shows only the clocks of logs that are verified.
- **BUG-214, high** (outage). **A node whose log had diverged was given the lane again and again,** and as its head asked for an overrule. Found by BUG-210's script, which tests it. It now asks for no lanes.
- **BUG-215, critical** (wrong answer). **Guarded appends to a topic without a key went to different shards, and all passed.** A tag on a named shard that the bookmark lacked was not guarded.
  Found by outside testing. Both are now refused. Test: `conditions_that_would_guard_less_than_they_seem_to_are_refused`.
- **BUG-230, high** (outage, never released). **One GET aborted a node,** with any token or from any web page near a `dev` cluster. `humantime` panics on 2^64 seconds, and every panic aborted.
  A panic on the HTTP thread now [fails only its request](182-a-clients-input-fails-only-its-request.md), and lengths of time are checked first.
  Tests: `extreme_numbers_fail_only_their_own_request`, `a_panic_aborts_the_node_unless_it_is_on_the_http_thread`, and mutants 360 and 361.
- **BUG-231, high** (outage, never released). **A forged plan aborted each node that its group was joined at,** and one of 1 MB took a node to 2.7 GB. A plan now counts only if it is sound.
  Test: `a_forged_plan_is_passed_over_unless_it_is_sound`, and mutant 362.
- **BUG-232, critical** (loss, never released). **A token that could only append had a topic's entries deleted,** by creating it with `retain=1s`, first or in another region. An age now
  [needs the grant to trim, and the longer retention wins](183-whoever-chooses-a-deletion-needs-the-grant.md). Tests: `only_a_token_that_is_granted_it_may_trim_or_change_a_retention`,
  `a_topic_that_is_created_with_an_age_in_a_split_takes_nothing_from_one_with_the_default`, and mutants 363 and 364.
- **BUG-233, critical** (loss, never released). **An operator's `snapshot trim` emptied whichever topic a tenant's snapshot named.** The caller now names the shards.
  Test: `a_trim_takes_only_the_shards_that_its_caller_names_whatever_the_snapshot_names`, and mutant 365.
- **BUG-234, medium** (never released). **Splitting a forged bookmark took quadratic time,** and held up other tokens' requests for 48 s. Test: `a_bookmark_of_very_many_parts_is_quick_to_use`.
- **BUG-235, medium** (never released). **An HTTP member that was evicted from the pool lived on,** because the eviction closed the connection that it had joined by.
  Test: `a_member_that_gives_way_to_another_token_leaves_its_group`, and mutant 366.
- **BUG-236, high** (never released). **One token could take all 10,000 names of topics for good.** Each may now create 1,000 in a region. Test: `one_token_cannot_take_every_topics_name`, and mutant 367.
- **BUG-237, high** (never released). **`--read 0-4294967295` granted every topic,** since that range stood for `all`. Test: `extreme_numbers_fail_only_their_own_request`, and mutant 368.
- **BUG-238, critical** (wrong answer, never released). **A second commit of one batch with another result was reported as done, and dropped.** That was so over HTTP, and in the SDK if the first was not awaited.
  A repeat after an unknown outcome was told that nothing was stored, and leaving as a member of another node got 200. Tests: `a_member_reads_commits_once_and_is_replaced_when_its_caller_goes_quiet`,
  two in `testing/sim/tests/sim/group_edges.rs`, and mutants 369 to 371.
- **BUG-239, critical** (loss, never released). **Retention could be set on `_snapshot.NAME`, and deleted the newest snapshot.** Nodes now refuse that, and under an hour for `_group.NAME`.
  Test: `the_node_refuses_a_retention_that_would_drop_a_snapshot`, and mutant 372.
- **BUG-240, high** (stall, never released). **A member with 200 different places failed every commit,** since its bookmark exceeded the limit on headers. A commit now leaves out the places that
  are stored, and its header is outside the limit. Test: `a_member_with_a_place_for_each_shard_makes_short_commits_beside_the_largest_headers`, and mutant 373.
- **BUG-241, medium** (never released). **256 members in one process nearly stopped committing.** Each rebuilt a bookmark of all places for every record, in quadratic time. Places are now a table.
  Test: `a_commit_costs_its_group_no_more_when_every_shard_has_a_place_of_its_own`, and mutant 405. [Entry 184](184-an-atomic-entry-has-a-home-shard.md#many-members) has a measurement.
- **BUG-242, critical** (wrong answer, never released). **A group gave several results for one atomic entry:** 212 confirmations for 197 sales. It now [comes only on its home shard](184-an-atomic-entry-has-a-home-shard.md).
  Test: `an_atomic_entry_has_one_result_and_the_groups_place_passes_it_on_every_shard`, and mutants 374 and 375.
- **BUG-243, high** (never released). **A trim behind a snapshot overtook the topic's groups,** which then stopped. It now stops at their places.
  Test: `a_trim_behind_a_snapshot_leaves_what_a_group_has_yet_to_commit`, and mutant 376.
- **BUG-244, critical** (wrong answer, never released). **A group that two regions gave two topics in a split had a different topic in each,** and could lose its places. The lower name now wins.
  Test: `regions_that_give_one_group_two_topics_in_a_split_agree_on_one_and_keep_its_place`, and mutant 377.
- **BUG-245, critical** (loss, never released). **A token that could append to `_snapshot.NAME` but not trim could forge a snapshot,** and the next trim deleted behind it. Such an append now
  [needs the grant to trim](185-snapshots-are-marked-and-retentions-have-a-version-vector.md). Test: `only_a_token_that_may_trim_a_snapshots_topic_may_append_to_it`, and mutants 378 and 400.
- **BUG-246, critical** (loss, never released). **Of two regions that changed a retention in a split, the one that changed it more often won,** even with the shorter age. The longer now wins.
  Tests: `the_longer_retention_wins_however_often_the_other_side_changed_its_own`, `a_change_of_retention_replaces_only_those_that_its_region_had_heard_of`, and mutant 379.
- **BUG-247, high** (outage, never released). **HTTP requests could take all of a node's memory.** A token with no grants took 5 GB with long bookmarks, and one that could read took 11 GB with long lists of shards.
  Both now count against the pool of bodies. Test: `requests_that_expand_in_memory_are_bounded_and_give_way`, and mutants 401 and 402.
- **BUG-248, high** (outage, never released). **A token with no grants took a node to 4.9 GB, and held up appends for 9 s,** by asking for lists of topics. A short request now counts as its longest answer.
  Test: `a_short_request_is_charged_for_its_longest_answer`, and mutant 403.
- **BUG-249, high** (outage, never released; found by reading). **Each of a stream's 16,384 waiting reads could hold 256 KiB of shards,** and be kept by a short renewal. Such a read now counts as several.
  Test: `waiting_reads_of_many_shards`, and mutant 404.
- **BUG-220, high** (full disks, no backup). **A node that was added by the runbook turned retention off, and a new region had no bucket,** while `status` said healthy. Found by outside testing.
  Both are now [the region's settings](178-settings-are-in-the-regions-log.md). Tests: `retention_goes_on_once_every_disk_and_head_has_been_replaced`, `every_recipe_works_as_it_is_written`, and planted 343 to 348.
- **BUG-221, medium.** **A token that only some nodes had failed with "did not answer in time", and `status` was healthy.** So it was while a revoked token still worked. Found by outside testing.
  Tests: `status_names_each_node_and_file_that_differs`, `a_token_that_only_one_node_has_gets_an_error_that_says_so`.
- **BUG-222, critical** (wrong answer). **An append by id to a shard that no topic has was acknowledged.** Found by outside testing. [The client now checks](179-the-client-checks-that-a-shard-exists.md).
  Test: `an_append_by_id_to_a_shard_that_no_topic_has_is_refused` (planted 342).
- **BUG-223, critical** (wrong answer). **Two state machines in one region overdrew after another region raised the topic's count of shards.** Found by outside testing. So did plain guards by key. Both now also guard the key's first shard.
  Tests: `machines_that_were_opened_with_different_counts_of_shards_still_exclude_each_other` (planted 341), `guards_by_key_meet_though_their_writers_hold_different_counts_of_shards` (planted 346).
- **BUG-224, medium.** **A read from the oldest entry of a busy log was often overtaken by the next trim.** Found by outside testing. It now [gets a head start](180-a-read-from-the-oldest-gets-a-head-start.md).
  Test: `a_read_from_the_oldest_entry_of_a_busy_log_is_not_overtaken_as_it_begins` (planted 340).
- **BUG-225, high** (short of copies). **Repair could stick after an upgrade from 0.2 with retention on.** Found by outside testing. There is [no such upgrade](181-no-upgrade-from-0.2.md) any more.
  Test: `a_folder_of_release_0_2_is_refused_and_left_as_it_is`.
- **BUG-250, high** (stall). **One entry of 1 MiB on links of 3 MB/s cost a healthy node its lanes,** and with a short `failure_timeout` stopped the lane. A follower that was still
  receiving the record counted as silent. A link now reports each part that arrives ([186](186-a-node-that-is-receiving-is-not-silent.md)).
  Tests: `testing/sim/tests/sim/large_entries.rs`, `an_entry_that_takes_several_failure_timeouts_to_cross_sets_no_node_aside`, and mutants 103 and 380 to 383.
- **BUG-251, medium** (slow, never released). **A new gateway asked for 4 MiB of each lane's backlog at once,** however thin the link, and a restart wasted all that was queued. Only a copy that is
  keeping up now takes over a wide window ([187](187-the-four-old-seeds.md#the-thin-link)). Test: `a_thin_link_is_not_filled_with_repeats`, and mutant 389.
- **BUG-252, medium** (slow). **A reader waited behind all the large pages of its client's other readers** (seed 50102030). A client's reads now share its link by
  [fair queueing](189-a-clients-reads-share-its-link-fairly.md). Tests: `a_clients_other_readers_do_not_wait_for_the_flood_that_it_is_reading`, and mutant 390.
- **BUG-216, critical** (loss, by the recipe). **A read in a stopped region could end at once, with the error that means it has everything.** An operator would then have retired the only copy.
  Found by the independent audit. The shorter timeout for stopped regions is gone. Test: `a_read_in_a_stopped_region_gives_all_that_it_holds_however_slowly_admissions_come`.
- **BUG-217, medium** (wrong refusal, never released). **A new client that first heard from a diverged node was told that the region had stopped.** Found by the independent audit.
  Test: `a_new_client_that_first_hears_from_a_stopped_node_is_served_by_the_others`.
- **BUG-218, high** (misleading). **`status` was healthy while a node had the only copy of records that its lane had gone on without,** so the next disk replacement would have wiped them. Found by the
  independent audit. It is now a problem. Test: `an_excluded_node_that_returns_with_another_history_disturbs_nothing`.
- **BUG-219, medium** (misleading). **One old data folder among a restored cluster's nodes stopped another region, and nothing named it.** Found by the independent audit. A restored region's first
  controller epoch now has no ancestors. Test: `only_a_branch_that_has_committed_records_is_another_history`, and the audit's script by hand.
- **BUG-290, high** (hang, never released). **A read of the last entries could spin for ever, holding its client's lock.** BUG-212's fix had a reader open itself again, which the reader inside a search
  cannot do. Found by the independent audit, and by seeds that never ended. Only a reader's driver now reopens it.
  Tests: `a_read_of_the_last_entries_ends_though_a_short_copy_passes_to_a_new_controller`, and mutant 420.
- **BUG-291, medium** (wrong answer, never released). **`status` could say that a bucket had everything when no head had looked:** for a tick after the bucket was set or a lane moved, and while a head was down.
  Found by a test of real processes, which then found the bucket empty. Test: `status_never_says_that_a_bucket_has_everything_while_nobody_is_looking`.
- **BUG-292, low** (misleading). **`sennit fault` said that no `dev` was running, just after `status` had called its cluster healthy.** It now waits while the folder is locked. Found by the
  independent audit. Test: `a_fault_waits_for_a_dev_that_is_still_starting`.
- **BUG-293, low** (never released). **A head that was cut off before the region's first object could mark another bucket,** since it knew of none. It now needs to hear most of the nodes, and every lane.
  Found by seeds 110501055 and 104018887. Test: `a_head_that_was_cut_off_before_the_first_object_marks_no_other_bucket`.
- **BUG-294, medium** (wasted space, never released). **Two nodes whose surplus ranges overlapped each refused to vouch for the other, for ever.** A node now vouches for the records that it is not releasing.
  Found by seed 111003353. Test: `nodes_whose_releases_overlap_still_vouch_for_the_rest`.
- **BUG-295, medium** (wrong error, never released). **A disk from a founding that never committed a record made clients say that the region had been made anew.** A node now gives its UUID only with a
  history or a controller. Found by seed 102025015. Test: `a_disk_from_a_founding_that_came_to_nothing_does_not_pass_for_the_region`.
- **BUG-296, high** (stranded entries, never released). **Such a disk could win a lane's recovery,** if its founding had the higher controller epoch, and the nodes with the true log were then called diverged.
  A founding now has no ancestors, as a restore has none. Found by that same test.
- **BUG-297, low** (slow). **A read of the disk stopped wherever a segment met a pack,** so a replay over many small files took a round trip for every few records. Found by seeds 38009964 and 104018460,
  whose readers then waited over half a second in a split. One job now joins those pages. Test: the store's model, and those seeds.
- **BUG-298, low** (slow). **A reader's cursors that met a queue could leave one replica with three times another's share.** Each now goes where its reader has fewest.
  Test: `a_reader_on_a_slow_link_is_not_sent_its_backlog_again_and_again`.
- **BUG-299, low** (misleading). **`status --wait` could end while a disk hovered at full, and the next append was refused.** A disk is now reported as full until it has had room for 3 s.
  Found by the test of the operator's recipes. Test: `a_disk_that_hovers_at_full_is_never_called_healthy`.
- **BUG-300, medium** (stall). **A healthy node lost its lanes while a client's entry of 1 MiB filled its link,** if other appends went on. A small record is no longer a sample of delay while either end's link
  is busy with a large message ([186](186-a-node-that-is-receiving-is-not-silent.md#a-clients-entry-fills-the-link-too)). Test: `a_large_entry_costs_no_lane_while_it_arrives_from_its_client`, and mutants 421 and 422.
- **BUG-301, medium** (stall). **A client's tail could wait behind two pages of 1 MiB in a row,** on different nodes. Such pages now go in parts ([189](189-a-clients-reads-share-its-link-fairly.md)).
  Test: `a_clients_other_readers_wait_no_longer_when_more_of_its_readers_read_the_flood`, which now has 24 seeds.
- **BUG-302, low** (misleading). **`status` left out a region's settings while its epoch lane changed heads.** It now shows the newest that any node has. That is the likely cause of one
  failure of `every_recipe_works_as_it_is_written`, just after a rolling restart. Test: `status_shows_a_regions_settings_while_its_epoch_lane_has_no_head`.
- **BUG-280, high** (wrong answer, never released). **`status` could call a node drained while it had one of a range's three copies.** Another holder had released its copy and been cut off before it
  said so. A count now stands only if each holder confirms the inventory that it was made from ([191](191-a-drain-counts-only-confirmed-copies.md)).
  Tests: `a_drain_does_not_count_a_copy_that_a_node_released_as_it_was_cut_off`, `a_drain_counts_only_copies_that_their_holders_confirm`, and mutant 410.
- **BUG-281, medium** (stall). **A head took an entry that was larger than its whole disk's room,** if its region had no retention yet or was alone. The disks then stayed full for good. An append
  may now take half of an empty disk at most ([191](191-a-drain-counts-only-confirmed-copies.md#five-full-disks)). Test: `an_entry_that_would_fill_an_empty_disk_is_refused_and_smaller_ones_go_on`, and mutant 411.
- **BUG-253, medium** (slow). **When a lane got a new gateway, its other two members could pull from each other for 350 ms.** The second now asks the gateway again
  ([187](187-the-four-old-seeds.md#moves-in-a-heal)). Test: `a_backlog_flows_within_a_second_of_a_heal_while_lanes_move`, and mutant 391.
- **BUG-254, high** (stall). **A member that hovered at full held atomic appends for over a second** (seed 80000087). Each time that it filled, its heads again dropped proposals to wait for its replacement,
  which never came. A head now waits once, until the lane has had room for 3 s. Test: `a_member_that_hovers_at_full_holds_no_append_for_half_a_second`, and mutant 392.
- **BUG-255, medium** (slow). **If a lane's gateway was replaced in a heal, a backlog on former members could take over a second to flow** (seed 50200210). Each new gateway spent a round trip learning who held it.
  A member now forwards the pull to a holder ([187](187-the-four-old-seeds.md#moves-in-a-heal)). Tests: `a_backlog_that_must_be_found_flows_within_a_second_of_a_heal_while_lanes_move`,
  `a_holder_that_was_forwarded_a_pull_sends_the_backlog_once`, and mutants 393 and 394.
- **BUG-282, high** (memory). **A head acknowledged appends to shards that no topic has,** from a program that spoke the protocol itself, and kept cutoffs for them. Each cost memory, without bound
  ([192](192-lanes-know-which-topics-exist.md)). Tests: `nothing_is_appended_to_a_shard_that_no_topic_has`, `no_cutoff_is_kept_for_a_topic_that_does_not_exist`, and mutants 412 and 413.
