# The third fixes after 0.5.0

2027-01-09. Status: a measurement. Each bug has its own file, from BUG-3700 on, and [the list of the time](open-from-earlier-releases.md#from-050-to-060) has what is left.

## Independent tests of c2456e7c

| Part | New finds | What held |
|---|--:|---|
| Retention and full disks, in splits | 4 | About 830,000 acknowledged appends had no wrong answer. All four of the audit's runs missed a time. |
| HTTP, the command line and grants | 8 | Two runs under faults, and 13 tokens against 35 commands. |
| Backup, restore and overrule | 8 | 21 restores in three chains, under load. Only buckets that are folders were used. |

The first also [judged records against the promises](534-the-promises-on-c2456e7c.md): 92 held, 45 held in part, 21 were broken, and 128 were not judged.
Seed 95000741 was a real loss (BUG-3740). New families of seeds found BUG-3721, 3722 and 3790.

## Independent tests of the fixes

Four more tests, on real processes, made 15 finds. Six were regressions:

| Bug | What the fix broke | Now |
|---|---|---|
| 3802 | Tokens' turns let a woken broker append old records, in two ways. | Kafka's turns are undone. |
| 3850 | A search for a time passed whole records between two losses. | Fixed |
| 3746 | A split's share refused appends in a region with no retention. | That part of BUG-3741's fix is undone. |
| 3852 | One cut link keeps a new region from serving topics. | Open. The fix stays, since it ended a wrong answer. |
| 3201 | A slow answer can stop a producer of equal records. | Likewise |

They also read the fault tests that were changed. Two of the four that [531](531-the-second-fixes-after-0.5.0.md#independent-tests-of-the-fixes) lists as looser are strict again: the read from `oldest`, and the merge of ranges.
That check now restarts every node first, so it would miss a merge that only a restart unblocks. The change to `fairness.rs` is as strict. One new change is looser: a follower that the simulator has paused is no witness of a late heal (BUG-3762).

Nobody else has checked these changes:

- A test of named writers now expects an error after an overrule (BUG-3780). `bad_input.rs` expects "interrupted" for an unknown opening, as the checked test of `dedup` does (BUG-3784).
- The played node in `connections.rs` ignores a client's search for its region, which failed that test by chance. A freed port was wrongly blamed first.
- The half of BUG-3741's new test that has no retention is expected to fail.

Their readings of the arguments that no fix exists:

| Bug | Verdict |
|---|---|
| 3057, 3201 | Sound. Curing either widens the other. |
| 3080 | It overlooks refusing an unforced move that would repeat records. |
| 3304 | It shows only a trade. A lease would fix it, and cost a sole survivor's reads. |
| 3622 | No exact answer exists, but the oldest offset would turn the skip into a repeat. A failed lookup should be asked again. |
| 3633 | It holds for topics, and says nothing of writers' numbers or deleted names. |

## New seeds

These ran from 96000000, with all the fixes. Three of 5,000 usual seeds failed, as did 12 of 120 of `lifetimes`, one of 120 of `readers`, and none of 200 of `damage`.
The causes are from traces and reading. No remedy has been tried.

| Seeds | Cause |
|---|---|
| Ten of `lifetimes` | BUG-3860 |
| `readers` 96000070 | BUG-3861 |
| `lifetimes` 96000058 | The test's. After a restore, its own probe made another region the owner of a writer's name. |
| `lifetimes` 96000091 | The test's. A retention travels ahead of the log, so it must be matched apart from a topic's other fields. |
| 96000026 | Nothing is lost. `reshapes.rs` waits a fixed 2 s, and a heal took longer: after two leaps of a clock, the pacer saw a queue of 2.9 s that was not there (BUG-3971). |
| 96000450 | Admissions waited 3 s for room, with a failing bucket and full disks. BUG-2321's fix does that, and the checker does not excuse it (BUG-3972). |
| 96001339 | A region kept getting records whose loss it had accepted, and did not mend them in 17 s. That is BUG-3930. |

## What the fixes cost

8e52cd6e and 4b1412e2 ran in turn on a 32-core VM, as in [530](530-the-first-fixes-after-0.5.0.md#what-the-fixes-cost), with seed 1635. No scene had a violation. Kafka's records were not checked.

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| Main: thousands of appends a second for each core | 94, 94, 105 | 88, 96, 91 |
| Main: p99 of appends, in ms | 19.2, 30.0, 12.9 | 16.5, 14.5, 15.9 |
| Main: p99 of atomic appends | 39.7, 70.1, 29.8 | 40.5, 35.1, 38.9 |
| Main: p99 of remote delivery | 172, 247, 149 | 170, 160, 167 |
| Catch-up, in seconds | 7.9, 3.4, 3.6 | 3.8, 4.3, 4.1 |
| Catch-up: longest stall, in ms | 62, 63, 77 | 71, 74, 57 |
| Kafka: thousands of records a second for each core | 213, 251, 233 | 243, 195, 239 |
| Kafka: p99, in ms | 17, 18, 18 | 17, 19, 17 |

By the medians, **the main job does 3% less for each core, and a catch-up takes 15% longer.** The ranges overlap. Journal 531 measured 13% less, and nothing was sped up since: 0.5.0 was slower this time, and its second run waited for its host.
