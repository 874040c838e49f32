# BUG-350: disk snapshots of different moments give a torn region that calls itself healthy

2027-01-02. Severity: critical. Status: **fixed**.

**How it showed.** After such a restore, a region had a spend without its deposit, and was healthy. A client that had seen the lost entry went on appending, and was not told.

**Cause.** Each lane judged only its own disks, and an old copy looks whole. A client kept only its newest anchor, which is one lane's.

**The client: fixed.** It keeps the furthest record of each lane, and verifies them all when the controller epoch changes (`machine/history.rs`).

**The region: fixed.** Each node remembers how far it has heard each lane to have committed, and gives that with its promise.
A new controller puts the furthest in the map, and a head whose log is shorter waits, as if no disk were intact (C10). An operator finds better disks, or overrules the lane. A lane with an excluded or forgotten member is exempt, since that loss was accepted.

At first nodes heard that from inventories, and saved it twice a second, which left snapshots that were under a second apart. In 0.4.0 a head also told every node of each record with entries, as it sent the receipts.
A record with entries logs what its head has heard of the other lanes (`Follows`). So a disk that has an effect also says where its cause is. The steps of an atomic append carry the same news, so half of one is always noticed.
Only nodes' words count, so an ordinary power cut makes no lane wait, whatever a client has sent. It works for any SDK, and for HTTP.

**News that is overtaken: fixed within a client (2027-01-03).** The news has one hop to go, and an effect has two, by way of a client. If the link between the two heads was slower than that, or cut, the effect's record did not name its cause.
Now the client carries the news too. Its bare word will not do, since a forged position would make a whole lane wait after any power cut. So a node signs the position in each receipt, end and local page with entries, with a key that is in the map.
A client keeps the furthest of each lane, and each append brings those that its connection has not yet carried. A retry and a trim bring them all. Nothing waits for anything.
A process that its map does not name ignores them. Without that rule, a lane of a region that was rolled back whole waited for an operator if an old client's append happened to arrive first.

**A cause that the effect's client has not seen itself: fixed (2027-01-08).** Contexts and bookmarks carry the signed positions, and heads no longer tell every node.
[Entry 225](225-causes-travel-with-contexts.md) has the design.

**Two histories with one number: fixed.** A controller epoch has only 16 random bits, and records of 0.3.0 fix its width. But a new controller now also begins its count of generations at one of 2^27 *bases*.
Two such histories then have different positions, which is what regions, buckets and replicas compare. Nodes compare the bases in their ancestries, and clients get the base in their routes.
A check that was skipped for an anchor of the same controller epoch is now skipped only for the same block of 1,024 generations. So two histories pass for one about once in 2^33 times, and it was once in 2^16.
Taking the number from the clock was rejected: machines that resume from one snapshot have the same time.

**Tests.** `testing/sim/tests/sim/torn_snapshots.rs`, `no_two_children_of_one_controller_epoch_are_taken_for_one`, and planted bugs 350 and 550.

**Cost, in 0.4.0.** Each record with entries cost one small message to each other node of the region, and grows by about three bytes for each lane that has committed entries since the last. With the other fixes, that costs the main job [6 to 9% more CPU](201-what-the-fixes-since-0.3.0-cost.md#again-at-2e0de715).
A node makes two more small writes a second while the region commits, unless its disk is full. After a cold start, a client waits for every lane that it has seen, so one that cannot serve holds up its appends to the others. A new client does not wait.
Snapshots of a busy region are never of one moment, so a start from them will now nearly always need an overrule. An SDK of 0.3.0 spends a round trip on verifying each local context, bookmark and guard.
Version 5 has a new message and two new changes, and new fields in the hard state, a lane's state, an ancestry, a promise and a placement. A signature costs a node one SHA-256 and about ten bytes, and an append grows by about 22 bytes for each lane in which its client has seen something new. Their effect on speed was not measured.
A cluster at version 4 has only the client's check.

**Limits.**

- *A lost entry that nothing follows.* No scheme can find that tear: the disks are those of a run in which the entry was never sent. The region is then consistent, as after any rollback.
- *A cause that passed outside Sennit,* with no context or bookmark, or with one that 0.4.0 made. Only the lanes' reports to the epoch lane cover that, within about two epochs.
- A node signs nothing until it has the key, and believes nothing until a map names its process. It takes no appends until then either.

**Review.** An independent review could not make a whole lane wait: not in 240 power cuts under load, in regions of one to seven nodes, nor with power cuts around an overrule. The lab's `restore_region` passed six runs of six.
It found three gaps, which are fixed: [BUG-650](bug-650-a-lane-on-old-snapshots-went-on-without-a-cold-start.md), [BUG-651](bug-651-a-client-checked-one-lane-of-an-atomic-append.md) and [BUG-652](bug-652-a-waiting-lane-kept-its-region-from-stopping.md).
That was before the news of commits and the bases were added.

A second review attacked those. No lane waited in 300 power cuts under load, mixed with crashes, pauses and wipes, and with an upgrade that was finalized just before a cut. A trim that survives what it followed is noticed.
Two tears were missed, and both are fixed: [BUG-1140](bug-1140-inherited-entries-were-not-announced.md) and [BUG-1141](bug-1141-a-missing-member-excused-a-torn-lane.md). The lab's `restore_region` passed three runs of three. On real processes, a cluster of 0.3.0 was upgraded, rolled back, upgraded, finalized and restored, with cold starts between, and both command lines went on.
The bases were only read. They leave 2^27 generations for each lane and controller.

An independent review attacked the signed positions. No lane waited in 300 power cuts under load, in regions of one to seven nodes, with crashes, pauses, and upgrades that were finalized just before a cut.
Nor did one when a true signature of a lost record was replayed after an overrule (`a_commit_that_is_replayed_after_an_overrule_makes_no_lane_wait`). The lab's `restore_region` passed its one run.
From reading: the key is random, stays in the map, and reaches no report, route, log or bucket. Another region's or controller's signature does not fit. A list costs one hash for its first forgery, and is then dropped.
Reading also found that with some thousands of lanes, the positions could push a full batch over the largest request that a node takes. That limit now grows with the lanes.

The added bytes changed the timing of two tests that had passed by the luck of their seeds. Both fail about as often without the signatures, and are open bugs' tests again: see [BUG-1120](bug-1120-large-entries-in-two-lanes-set-a-node-aside.md) and [BUG-395](bug-395-a-thin-link-filled-with-queued-credit.md).
