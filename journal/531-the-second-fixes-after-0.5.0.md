# The second fixes after 0.5.0

2027-01-09. Status: a measurement. Each bug has its own file, from BUG-3500 on, and [the list of the time](open-from-earlier-releases.md#from-050-to-060) has what is left.

## Independent tests of c9b71d10

| Part | New finds | What held |
|---|--:|---|
| Shipping, with lasting cuts and wrong clocks | 6 | Five of the audit's loads, with a cut and a stepped clock added to every fault. |
| Native groups, snapshots and state machines | 8 | Snapshots and state machines, and 107 of 108 rival starts of groups. |
| The upgrade, and adding regions | 6 | Upgrades from 0.4.0 and 0.5.0 under load, and two replacements of a region in a row. |

The first also [judged records against the 286 promises](532-the-promises-on-c9b71d10.md): 64 held, 43 held in part, 12 were broken, and 167 were not judged.

What 0.4.0 and 0.5.0 had newly stored opened and restored on that commit, with 774 checks each. Of 62 scripts of older bugs, 58 passed:

- One founds a region too early, which is now refused (BUG-2605). It has not been adapted.
- One restores a bucket from before its first upload, and expects a topic that the restore now rightly undoes (BUG-3091). Its other 13 restores were exact.
- Two that time heals gave no verdict, on cores with no idle time.

## Independent tests of the fixes

Seven more tests, on real processes, made 28 finds in these fixes. Some were worse than the bugs: one lost Streams' state, one retired the wrong region, and two skipped a group's entries.
The fix of BUG-3615 was undone. Their scripts are in `testing/reproductions`. The tests of storage and of the last fixes had only about ten minutes of runs.

They also read each fault test that was changed. Most are as strict or stricter. These are not:

| Test | What it now allows |
|---|---|
| The simulator's check that ranges are merged (BUG-3560) | No merge, if the only heir has too little room. It trusts the node's own count of that. |
| `a_read_from_the_oldest_entry_gets_what_one_lane_keeps_behind_another_lanes_trim` | A reader whose shard has lost entries may pass kept ones that have expired (BUG-3155). |
| `test_a_later_epoch_may_repeat_a_record_that_was_acknowledged` | A twin that no refusal explains is refused once (BUG-3201). |
| A new check in `every_client_under_faults.py` | kafka-python may report a stored record as failed, beside another partition's oversized one. |

One reader also checked the arguments that no fix exists. None holds in full:

| Bug | What its argument overlooks |
|---|---|
| 3057 | A broker could close the connection in place of a late answer. That would narrow it. |
| 3080 | The old home could work on to a prefix of both regions' orders before an unforced move. |
| 3158 | Repair from a bucket, or from another region. Its argument about promise 8's exceptions holds. |
| 3306 | A decision that is copied to a majority of the region would survive the loss that was shown. |

Nobody has checked that of BUG-3304.

## What the fixes cost

8e52cd6e and 08716b1b ran in turn on a quiet 32-core VM, as in [530](530-the-first-fixes-after-0.5.0.md#what-the-fixes-cost), with seed 1311. No scene had a violation. Kafka's records were not checked.

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| Main: thousands of appends a second for each core | 96, 113, 107 | 78, 93, 94 |
| Main: p99 of appends, in ms | 17.9, 11.9, 19.2 | 45.1, 17.5, 16.9 |
| Main: p99 of atomic appends | 36.1, 27.3, 34.3 | 82.4, 38.1, 38.7 |
| Main: p99 of remote delivery | 161, 145, 152 | 245, 165, 165 |
| Catch-up, in seconds | 7.6, 3.2, 3.7 | 4.1, 3.9, 3.8 |
| Catch-up: longest stall, in ms | 51, 59, 80 | 67, 58, 59 |
| Kafka: thousands of records a second for each core | 211, 251, 224 | 243, 236, 201 |
| Kafka: p99, in ms | 20, 18, 18 | 17, 18, 22 |

**The main job does about 13% less for each core,** by the medians. Its generator fell behind in all three runs, and in one of 0.5.0's. The cause was not profiled. BUG-3094's fix, which walks each stored record's entries, is the likeliest.
