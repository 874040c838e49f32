# 920: Independent tests of 0.7.0, and of the first fixes after it

2027-01-10. Status: a review.

Seven tests ran on real processes, each by a model that had written none of the code. **The machine was overloaded throughout, so none judged a promise of time.**

## Of 0.7.0

| Part | What held | What it found |
|---|---|---|
| Full disks and splits | 13 recorded runs lost and doubled no acknowledged entry. Order, retries, guards, named writers, groups, state machines, Kafka's offsets, trims and retention held. Its checker caught four records that were spoiled on purpose. | BUG-5930 and 5931 |
| The Rust SDK and Python | Nine recorded runs of 230,000 entries, and 38,000 answers of `was_committed` | BUG-5900 to 5905, and the leads that became 5906 to 5911 |
| Restores with S3 | Eight of eleven random runs reached their end, and a restore that was interrupted 19 times ended whole. | BUG-5920 to 5923 |

The recorded runs did not judge the loss of unsynced writes, moves of groups, TLS, quotas, or the Go and Java clients.

## Of the fixes

| Fixes | Finds | Made by a fix | Now |
|---|--:|--:|---|
| Erasure, bookmarks and guards | 4 | 2 | BUG-5820 to 5822, and 5860 |
| Native groups, full disks and dials | 2 | 2 | BUG-5840, and in 5401 |
| Backups, retiring and the SDK | 4 | 2 | BUG-5912, and in 5002, 5010 and 5701 |
| Kafka's port | 9 | 6 | In BUG-5007, 5303 to 5306 and 5312. BUG-5880 is open. |

**Twelve of the nineteen came from the fixes themselves.** What mended those has had no independent test. Nor have BUG-5206, 5207, 5210 to 5212, 5214 to 5216, 5218, 5219, 5800, 5906 to 5910, 5921, 5922 and 5931.
The tests only read the fixes of BUG-5004, 5005, 5012, 5102, 5106, 5302, 5307, 5313, 5314, 5900, 5903 and 5904.

## Tests that the fixes changed

New refusals made some forty tests force a step, or expect an error. The same models read those changes, and found the assertions as strict, with these exceptions:

- `lifetimes` and `audit/drills.py` accept `RetentionUnheard` without checking that a region was out of reach.
- The random families now force every deletion, and `audit/walk.py` and `churn` every group's creation. So they no longer try either unforced.
- `reshapes` and `restless` clear a bookmark's filter, so they resume none that has one.
- Every fault test of a Kafka group's failback marks it for lower offsets. An unmarked one hid a bug.
- The second line of `an_append_that_is_never_answered_exits_with_three…` is now refused at the barrier, and no longer unknown.
- `two_new_regions…` no longer has a region with an old cluster file, and BUG-3611's mended script may have lost its trigger.

Three more tests were wrong by the documents. A model that had not written the changes read them, ran nothing, and agreed:

- The checker, and the check for stuck followers, demanded entries that a clock set back had put before a reader's time (BUG-5210, seeds 1004, 1448 and 1752). No test of the checker shows that a skip which `BeforeStart` does not name still fails.
  The reading refused a first form of the second change, which excused every origin that had delivered nothing. It did not see the form that replaced it.
- The Go and Java test of guards raced a plain entry against them. It no longer shows that such an entry gets past a failing guard of its key, so that case needs a test again.
- The upgrade from 0.7.0 committed the first region's offsets in every region. It is now stricter.

Nobody has checked the later changes: the model `Wanted::AfterAndSince`, four tests of expired groups, one of named writers, and the scripts of BUG-5860 and 5922.

## Leads

- A bookmark from `end` or a time, on an idle cluster that is wholly backed up, was refused after a restore, as in BUG-4470.
- From reading: `restore` resets Kafka's `creates_topics` and `partitions`. A region that is added to a restored cluster may lack its numbering. A head may skip listing a bucket just after `--copied`.
- From reading: one oversized append has its client refuse that lane's appends for a second, and so other HTTP callers' too. A read from `oldest` in a heal can return half of what is kept.
- From reading: one slow lane may make other lanes' old answers renew a reader's lease. A Kafka fetch waits for its quota after its check for trims. `/v1/keys` may give old keys after a pause.
- `erase --before --wait` times out if it is the cluster's first erasure, and its topic is empty. `sennit append --context F DATA` skips the barrier even if `F` is empty.
- 6,000 refused atomic appends left 26 MB on a disk that keeps 256 KiB. `forget` skips its check for a running node.
- From reading: a forced failback in a split may escape the refusal of lower offsets. Clients that stop reading can hold the pool of listings for 60 s.
