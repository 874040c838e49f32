# BUG-350: disk snapshots of different moments give a torn region that calls itself healthy

2027-01-02. Severity: critical. Status: **partly fixed**.

**How it showed.** After such a restore, a region had a spend without its deposit, and was healthy. A client that had seen the lost entry went on appending, and was not told.

**Cause.** Each lane judged only its own disks, and an old copy looks whole. A client kept only its newest anchor, which is one lane's.

**The client: fixed.** It keeps the furthest record of each lane, and verifies them all when the controller epoch changes (`machine/history.rs`).

**The region: fixed for snapshots that are over a second apart.** Every node already hears how far each lane has committed, in inventories. It now saves that twice a second, and gives it with its promise.
A new controller puts the furthest in the map, and a head whose log is shorter waits, as if no disk were intact (C10). An operator finds better disks, or overrules the lane. A lane with an excluded or forgotten member is exempt, since that loss was accepted.

**Tests.** `testing/sim/tests/torn_snapshots.rs`, and planted bugs 550.

**Cost.** A node makes two more small writes a second while the region commits, unless its disk is full. After a cold start, a client waits for every lane that it has seen, so one that cannot serve holds up its appends to the others. A new client does not wait.
Version 5 has a new field in the hard state, a promise and a placement. A cluster at version 4 has only the client's check.

**What is left.**

- *Snapshots under a second apart* (`open_bug_snapshots_that_are_milliseconds_apart_are_not_called_healthy`). No scheme can find every tear. If nothing that survives came after the lost entry, the disks are those of a run in which it was never sent.
  But a tear that breaks a session's order could be found, if each append carried its client's anchors of all lanes, and lanes logged them. That changes every append and record, and was not tried. Contexts and bookmarks still have one anchor for each origin.
- *16 random bits* (`open_bug_two_children_of_one_controller_epoch_never_share_a_number`). A region on old disks knows nothing of the other history, so only chance or a clock can make their numbers differ. A generation has 36 bits for that and for the count of controllers, and records of 0.3.0 fix that layout.
  Taking the count from the clock would part histories that began an hour apart or more. But it puts every generation above 2^53, where metrics and JSON readers round it, and a wrong clock would spend the count for good. Taking random bits from the count would leave a region a few thousand cold starts.
  So neither was built. It needs a wider generation, in a new format of records.

**Review.** An independent review could not make a whole lane wait: not in 240 power cuts under load, in regions of one to seven nodes, nor with power cuts around an overrule. The lab's `restore_region` passed six runs of six.
It found three gaps, which are fixed: [BUG-650](bug-650-a-lane-on-old-snapshots-went-on-without-a-cold-start.md), [BUG-651](bug-651-a-client-checked-one-lane-of-an-atomic-append.md) and [BUG-652](bug-652-a-waiting-lane-kept-its-region-from-stopping.md).
It built nothing for the 16 bits. A new controller could begin its count of generations at random, which needs no new format. But clients and admissions compare only the controller epoch, so that would tell just some of those who must know.
