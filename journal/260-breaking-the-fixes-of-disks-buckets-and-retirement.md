# Breaking the fixes of disks, buckets and retirement

2027-01-08. Thirteen fixes landed in one morning, each tested only by its author. This was an independent attempt to break them. It found five new bugs, BUG-1820 to 1824.

## What a salvaged record may be trusted for

The fix of BUG-1500 applied a damaged record's changes without its chunks. `LaneState::apply_record` reads chunks in two places: for a decision made in place (BUG-1723), and for totals (BUG-1820).
The second was the worse: offsets repeated, or both followers panicked.

| Option | Verdict |
|---|---|
| Stop salvaging, and have a recovering head fetch the record from another region | It needs a new exchange, and does nothing for a single region. Not built. |
| Keep the chunks' headers if they look plausible | A flipped bit can turn one shard into another with the same total. Not built. |
| Replay twice, the second time without the records that the protocol rejects | It solves decisions, but nothing could tell a wrong header. Not built. |
| The head logs a checksum of the chunks' headers, and omits it if the changes need the entries | Chosen. One rule covers both, and the store needs no knowledge of changes. |

It costs about six bytes in each record that has entries, and one short CRC for each chunk at the head. The time was not measured. Records of earlier formats have no such checksum, and are not salvaged, as in 0.4.
A lane again waits if every replica restarts with the same record damaged, and that record decided an atomic append or only admitted epochs.

The first script for totals passed without the fix. The damage shows only if a later record proves the commit, and the damaged replica then leads.

## Fix by fix

| Fix | What was tried | Result |
|---|---|---|
| 331 | On six real nodes with a folder for a bucket, all of east was killed, and came back: as it was; with renamed folders; with one empty disk; at other ports. | Only the last stopped uploads, as documented. Its bucket was unchanged for 26 s, and `mark-bucket` resumed it. No container or new mount was tried. |
| 332, 334 | Read the tests. 334's expects the named refusal, and then reads the entry. | Nothing. A bucket that did not exist showed BUG-1824. |
| 347 | On real nodes, `retire` was killed after 250 ms under plain and atomic appends, a node of the region was killed, and it was run again. Twice. | The survivor had at least as many entries as were acknowledged (2,360 to 2,400 a writer), and no more than those and the unknown. |
| 347 | Scripts: busy survivors; the last entries of a region that was lost before; a new region after a retirement was given up. | The first two hold. The third is BUG-1821. |
| 347 | `--accept-loss` with one node of three still running. | It said to run it again when the region answers. It now says to stop its nodes. |
| 493, 631, 682, 1595, N3 | Only reading. | Nothing. |
| 550 | A script: accept the damage, cut the power, append, and ask both regions for the entries and the end offset. | It holds. |
| 681 | A script: the node that lacks the bucket pauses. | BUG-1823. |
| 686 | The logs of a process test that ran out of time on a busy machine. | BUG-1822. The test passed when run again without the fix, so a script now guards this. A longer wait in place of hysteresis was rejected, since it would also delay a node that really has room. |
| 1500 | Damage at each of a chunk's first 32 bytes, and in its entry. | BUG-1723 and 1820. |

With the flapping gone, `a_full_disk_refuses_appends_and_loses_nothing` still failed 5 runs of 16, at its last step. Each of the four whose status was taken had a range of 2 to 5 MB with two copies, and no room for a third.
That follows from the decision on BUG-686: lanes take appends on two replicas until those are full too. So a region that fills can stay a copy short until it gets room, which 0.4 avoided by refusing sooner.
The test now replays while full, adds two nodes, and then demands every copy. It passed 12 runs of 12. Those runs also showed that `status` did not blame such a range on full disks unless they were full at that moment.

`the_survivors_of_a_retired_region_converge_and_a_new_region_takes_its_place` failed in the same busy run. Its logs were not found, and it did not fail again, so the cause is unknown.

From reading, and left as it is: with `--accept-loss`, a living region is not drained to anyone if one survivor is silent.

## Changed tests

- Two timed scripts had gone from one seed to the median of seven. If one schedule in five is late, one seed fails 20% of the time, and that median 3%. They now allow one late seed of five, which fails 26% of the time.
- The catch-up on full links had lost its single seed, and asked for two good seeds of eight. It now asks for four. That passes under salts 0 and 1, and fails under 2, which is BUG-395.
- Two tests of the store had been loosened for salvaging. They are as they were.
- Each deleted test was about an old program or an unfinalized upgrade, or has a twin without one, but for the two on keys that 0.3 moved.
