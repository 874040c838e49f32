# BUG-350: disk snapshots of different moments give a torn region that calls itself healthy

2027-01-02. Severity: critical. Status: **partly fixed**.

**How it showed.** After such a restore, a region had a spend without its deposit, and was healthy. A client that had seen the lost entry went on appending, and was not told.

**Cause.** Each lane judged only its own disks, and an old copy looks whole. A client kept only its newest anchor, which is one lane's.

**The client: fixed.** It keeps the furthest record of each lane, and verifies them all when the controller epoch changes (`machine/history.rs`).

**The region: fixed, but for one race.** Each node remembers how far it has heard each lane to have committed, and gives that with its promise.
A new controller puts the furthest in the map, and a head whose log is shorter waits, as if no disk were intact (C10). An operator finds better disks, or overrules the lane. A lane with an excluded or forgotten member is exempt, since that loss was accepted.

At first nodes heard that from inventories, and saved it twice a second, which left snapshots that were under a second apart. Now a head also tells every node of each record with entries, as it sends the receipts (`Committed`).
A record with entries logs what its head has heard of the other lanes (`Follows`). So a disk that has an effect also says where its cause is. The steps of an atomic append carry the same news, so half of one is always noticed.
Only heads' words count, so an ordinary power cut makes no lane wait, whatever a client has sent. It works for any SDK, and for HTTP.

**Two histories with one number: fixed.** A controller epoch has only 16 random bits, and records of 0.3.0 fix its width. But a new controller now also begins its count of generations at one of 2^27 *bases*.
Two such histories then have different positions, which is what regions, buckets and replicas compare. Nodes compare the bases in their ancestries, and clients get the base in their routes.
A check that was skipped for an anchor of the same controller epoch is now skipped only for the same block of 1,024 generations. So two histories pass for one about once in 2^33 times, and it was once in 2^16.
Taking the number from the clock was rejected: machines that resume from one snapshot have the same time.

**Tests.** `testing/sim/tests/torn_snapshots.rs`, `no_two_children_of_one_controller_epoch_are_taken_for_one`, and planted bugs 550.

**Cost.** Each record with entries costs one small message to each other node of the region, and grows by about three bytes for each lane that has committed entries since the last. With the other fixes, that costs the main job [6 to 9% more CPU](201-what-the-fixes-since-0.3.0-cost.md#again-at-2e0de715).
A node makes two more small writes a second while the region commits, unless its disk is full. After a cold start, a client waits for every lane that it has seen, so one that cannot serve holds up its appends to the others. A new client does not wait.
Snapshots of a busy region are never of one moment, so a start from them will now nearly always need an overrule. An SDK of 0.3.0 spends a round trip on verifying each local context, bookmark and guard.
Version 5 has a new message and two new changes, and new fields in the hard state, a lane's state, an ancestry, a promise and a placement. A cluster at version 4 has only the client's check.

**What is left.**

- *A lost entry that nothing follows.* No scheme can find that tear: the disks are those of a run in which the entry was never sent. The region is then consistent, as after any rollback.
- *News that is overtaken.* The news has one hop to go, and an effect has two, by way of a client. If the link between the two heads is slower than that, or cut, the effect's record does not name its cause.
  Snapshots that also fall between the two, and within a second of each other, are then called healthy (`open_bug_a_tear_is_noticed_though_the_news_of_its_cause_was_lost`).
  Only the client could then carry the news. Its bare word will not do, since a forged position would make a whole lane wait after any power cut. Nor can the head wait for the news, or one cut link would stop healthy lanes.
  Two fixes were built on 2027-01-03, and neither is in the release:
  - *Signed positions.* Nodes signed the position in each receipt, end and page, with a key in the map, and a client's appends and trims passed those on. The open test then passed, as did new ones for a reader, a trim and a forged position. Nothing waited.
    But the added bytes changed the timing on full links, and three other tests failed. One showed [BUG-1400](bug-1400-a-read-that-was-turned-away-waited.md). `a_catch_up_on_full_links_does_not_stall_local_delivery` reached its limit (BUG-395), and passed with a smaller first credit.
    `large_entries_in_two_lanes_at_once_cost_no_node_all_its_lanes` failed in one of its eight seeds, probably by what is left of BUG-1120. That was not traced or mended in time. The design itself did not fail, and should be taken up again.
    It does not cover an SDK of 0.3.0, or a cause that the client knows of only from a context, which names one record.
  - *On top of that, a `follow` that asks every lane for its signed end.* A test of such a context then passed. But one paused head of an unrelated lane made a `follow` take 385 ms instead of under 1, and with that lane's replicas down it failed after 30 s. So it would stop healthy shards in every fault.

**Review.** An independent review could not make a whole lane wait: not in 240 power cuts under load, in regions of one to seven nodes, nor with power cuts around an overrule. The lab's `restore_region` passed six runs of six.
It found three gaps, which are fixed: [BUG-650](bug-650-a-lane-on-old-snapshots-went-on-without-a-cold-start.md), [BUG-651](bug-651-a-client-checked-one-lane-of-an-atomic-append.md) and [BUG-652](bug-652-a-waiting-lane-kept-its-region-from-stopping.md).
That was before the news of commits and the bases were added.

A second review attacked those. No lane waited in 300 power cuts under load, mixed with crashes, pauses and wipes, and with an upgrade that was finalized just before a cut. A trim that survives what it followed is noticed.
Two tears were missed, and both are fixed: [BUG-1140](bug-1140-inherited-entries-were-not-announced.md) and [BUG-1141](bug-1141-a-missing-member-excused-a-torn-lane.md). The lab's `restore_region` passed three runs of three. On real processes, a cluster of 0.3.0 was upgraded, rolled back, upgraded, finalized and restored, with cold starts between, and both command lines went on.
The bases were only read. They leave 2^27 generations for each lane and controller.
