# What each run of fresh simulator seeds found in 0.3

2027-01-01. Status: done for 0.3.0. **Of the last 167,500 fresh seeds, eight failed.** Code: `testing/sim`.
To repeat a row: `cargo run --release -p sennit-sim -- --from FIRST --seeds COUNT`. Any change to the code changes what a seed does.

| Code | Seeds | About how many | Failed | Causes, by their earlier labels in [bugs.md](bugs.md) |
|---|---|---|---|---|
| 53be198 | from 20,100,000 | 48,000 | 17 | S1 to S3; floods that no link could carry in time |
| 0bb49fb | from 21,000,000 | 90,000 | 27 | S4 to S9; two faults of the simulator |
| d4401dd, with S10 fixed | from 23,000,000 | 100,000 | 6 | S11 to S13 |
| 41deace, with S10 to S13 fixed | from 25,000,000 | 35,000 | 31 | S15 to S19, S22, S24 and C5 |
| fbbbfce, with S16 fixed | from 26,000,000 | 38,000 | 8 | S17 to S20 |
| b70c5e9, with S17 to S19 fixed | from 27,000,000 | 49,000 | 6 | S20 to S23 |
| ff5c6fa | from 30,000,000 and 31,000,000 | 80,000 | 3 | S22 and S23; one read that timed out, probably S24 |
| 33b9d79, with S21 to S27 fixed | from 32,000,000 and 33,000,000 | 30,000 | 22 | C5, S24 and S28 to S30, found by new checks of history |
| The same, with C5 fixed | from 34,000,000 | 35,000 | 6 | S28 and S31 |
| a796f6e, with S21 to S30 fixed | from 35,000,000 | 55,000 | 4 | S31 and S32 |
| 1d566b0 and later, with S21 to S31 fixed | from 32,300,000, 32,400,000 and 38,000,000 | 15,000 | 5 | S33 to S35 |
| e9d52bf | from 40,000,000 | 4,000 | 0 | |
| e9d52bf | from 50,000,000 | 55,992 | 11 | S36 to S39, and three that are [below](#four-that-stayed-open) |
| 3996d69 and later, with S36 to S39 fixed | from 43,000,000 | 4,976 | 1 | [Below](#four-that-stayed-open) |
| 8f15ef4, with S36 to S39 fixed | from 44,000,000 and 60,000,000 | 87,632 | 2 | S40 |
| 8c87c14 | from 45,000,000 | 8,082 | 1 | BUG-192 |
| Just before 8f8a804 | from 71,000,000 | 6,821 | 1 | BUG-281 |
| 8f8a804 | from 80,000,000 | 54,000 | 9 | BUG-208, 254, 281 and 290, and one fault of the simulator. BUG-290 hung seven of sixteen machines, whose seeds are not counted. |
| 2b08fa1 | from 90,000,000 | 9,700 | 0 | |
| 945ee54 | from 102,000,000, 103,000,000 and 110,000,000 | 107,500 | 6 | BUG-293, 294 and 295; three false alarms of H2's check ([190](190-a-second-review-of-changed-fault-tests.md)) |
| a0f0766 | from 104,000,000 | 20,000 | 2 | BUG-293 again, and BUG-297 |
| 17a5203 | from 105,000,000 | 20,000 | 0 | |
| 0.3.0 with BUG-300 to 302 fixed, as in cfda634 | from 105,100,000 | 20,000 | 0 | |
| 6c300b6, with the first fixes for 0.4.0 | from 210,000,000 | 2,500 | 0 | |

Nearly all were ended by a time limit, and each machine began 20,000 or 50,000 seeds after the last. The round counts are estimates.
Two short runs from 41,000,000 and 42,000,000 were stopped without a failure or a count.
A seed costs about 0.3 core-seconds before the range map, and 0.55 to 0.75 with it and the bucket. Each new feature brought new failures, so the clean run must
come after the last of them.

## Four that stayed open

No admitted entry was lost or misread in any of these. Later changes have moved their schedules, so each needs the code of its row.
[187](187-the-four-old-seeds.md) has their true causes and their scripts.

| Seeds | What happens | Cause |
|---|---|---|
| 50200210, 43003378 | The first admission after a heal takes over 1 s. | Disks of 1 MiB filled in the split, so a backlog lies on several former members, and each costs a round trip of 150 ms. Lanes then move in the receiving region, and each new gateway begins again. |
| 50701420 | An idle cluster moves lanes for ever. | With `max_ranges` at 0, each move merges a whole history onto a nearly full disk, which then loses its lanes. |
| 50102030 | A reader or a writer waits for over 0.5 s in a split. | Its client is reading another region's flood of 1 MiB entries at 4 to 10 MB/s. A flood excuses only its own region, and we have not widened that. |

A script found one more, which [186](186-a-node-that-is-receiving-is-not-silent.md) fixes. With nodes of 5 MB/s and a `failure_timeout` of 100 ms, one entry of 1 MiB takes several timeouts to replicate. Members are then blamed in
turn, and the append times out. To see it, give those figures to `a_lane_opens_though_its_uncommitted_records_take_longer_than_a_failure_timeout_to_send`.

## Damage that nobody needs

In seed 45003680 (BUG-192), a reader had all that was admitted of a retired region's stream, and waited at the next record, which was damaged.
Its replica stopped serving, and answered with the verdict on that record.

Our first thought was to stop the verdict itself where `first_unneeded` does. But the verdict is also what ends a member's wait to fill a hole (H3).
So the node keeps it, and `RangeMap::is_loss` decides whether readers and `status` hear of it. The node's log still names the records.

## The mutants

All 261 are caught, in one run on 0.3.0.

Before that, we ran all 173 once, at d758038. `testing/mutants/run` repeats that. Most that the simulator catches fall within 100 seeds.

| Mutants | Outcome |
|---|---|
| 40 to 43, 45 | They named no check, and the simulator cannot see them. They now name one. |
| 54, 214 | A later rule for drains hid each from its script. 54 now removes both rules, and the simulator catches 214. |
| 38 | It changed another case than the one that it describes and that a test has. |
| 108 | Its script's timing had drifted. It now tries three delays. |
| **102, 103, 201, 203** | **They survive** the scripts, and 700 to 1,200 seeds. |
| **126** | It survived 800 seeds, and a longer run was not finished. |

Scripts have since been written that catch those five.

## Two histories on one node

A node is down with an unadmitted copy. Its origin is restored, and its region admits the new history. The node comes back, leaps to the tip, and serves the old records as admitted.

| Option | For | Against |
|---|---|---|
| Drop the unadmitted end on every return | Simple | That end may have been counted for an admission, and be the last copy. |
| Serve nothing until a peer has compared the end | Exact | Every power cut of an origin would make returning nodes wait for one old record, perhaps for ever. |
| **Log where each admitted incarnation begins, in the lane's state** | The node can judge before it takes the state, and is never wrongly accused. Nothing is deleted. | The operator must wipe the node. A head logs only what it saw pass. |

A lost history whose controller was *later* than the new one's looks like the future, and is not noticed in this way. docs/PROMISES.md says so.

## Checks that were replaced

- **The rate under a skewed overload.** Its floor lay at the median of single runs (6,787 to 7,886, against 7,400), so for a while it applied to the mean of ten.
  That was weaker. Since 8100647, each of the ten must reach it, and gives over 9,200.
- **A client's link.** Answers now overtake pages in the model, as they do in a real node.
- **Floods.** A flood that takes over 0.1 s to cross one hop now excuses its region from the timed promises. 14 MiB cannot cross 4 MB/s in a second.
  The excuse at first lasted to the end of the seed. It now lasts only while the flood is crossing a link.
- **What may be trimmed.** The rest of an entry's own admission now counts as following it: see [100](100-the-size-horizon-enters-admissions.md).
- **"The folders are empty".** A client may say so after the founding, but only if every node last told it that, and for at least a second.
- **Settled.** The regions are declared settled only at a moment when they are healthy. And the operator repeats `admin found` during recipes too.
