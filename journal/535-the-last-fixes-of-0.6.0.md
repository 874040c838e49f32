# The last fixes of 0.6.0

2027-01-09. Status: a measurement. Each bug has its own file, from BUG-3900 on, and [the list of the time](open-from-earlier-releases.md#from-050-to-060) has what is left.

## Independent tests of 99a769da

| Part | New finds | What held |
|---|--:|---|
| A cluster's life, and the promises | 3 | 17 runs with 183,000 appends, and the audit's. Of 286 promises, 137 held, 4 were broken, and 145 were not judged. Two of the four were times on overloaded cores. |
| Kafka's groups and producers | 3 | Ten groups of seven clients had no skip, and no partition with two owners. |
| Installing, renewals, alerts and `status` | 8 | About 240,000 appends through renewals, drains and replacements had no loss or double. Prometheus showed 21 of 22 alerts as firing or pending. |

## Independent tests of the fixes

Five more tests, on real processes, made nine finds. Six were regressions:

| Bug | What the fix broke | Now |
|---|---|---|
| 3743 | With a `retain_age` of 3 s, an idle group filled the disks. | Fixed |
| 3622 | A group got all of a topic that was new to it. | Fixed |
| 3622 | A slow bucket stops a group after the upgrade. | Open. The fix stays, since it ended a skip. |
| 3861 | A join waits for another region's backlog (BUG-3924), and a passing standby stops a new group's home (BUG-3925). | Likewise |
| 3782 | Damage behind a hole renumbers records (BUG-3903). | The skip is fixed, and the rest is open. |

The other three showed that BUG-3782's fix was incomplete. Two are fixed, and one is part of BUG-3903.

They also read the fault tests that were changed:

| Test | Verdict | Now |
|---|---|---|
| BUG-3852's script | Its 22 s ran from the last progress, in every case. | That is only so in a split, where a relayed record crosses the slow links twice. It is still looser there. |
| The model of `lifetimes`, for writers | It excused more than seed 96000058 needed. | Undone. That seed and 96000091 fail, by the test's own probe. |
| That model, for retentions | It took a retention from another topic of the same name. | Mended |
| BUG-3920's second script | It let four orders repeat without limit. | Two may repeat once. |
| `oldest.rs` | It asks that some read began late, and not the last. The check for holes is the same. | Kept |
| BUG-3903's script | It took "out of range" for an answer even if no offset had moved. | Mended |
| Those of bundles, and of a proposal that is never settled | As strict | Kept |

Nobody else has checked those five corrections, BUG-3930's and 3980's fixes, or the last ones of BUG-3622 and 3782. [536](536-the-last-check-of-0.6.0.md) has the last check of the promises.

Their leads, which nobody has followed:

- Three Kafka groups stalled for 70 to 200 s under repeated faults. Each change of coordinator may renew a departed member's session.
- A late static `JoinGroup` or `DeleteGroups` may have BUG-3901's gap. Generations restart at 1 once a group is empty.
- With the bucket down from an upgrade's restart, Kafka groups stopped at 41 s, and had not resumed 20 s after its repair. 99a769da does the same.
- Members that each stay for under 2 s seem never to finish a takeover. A standby that stays through a split in a group's creation takes it from a live home.
- On starved cores behind a slow relay, a pause of two nodes once left two regions down for over 60 s.

## New seeds

2,000 usual seeds ran from 97000000, and 600 of the scripts under `SENNIT_SIM_SALT=2154`, before BUG-3980's fix. The machine had no time for more. 160 new seeds of `lifetimes` passed with the fixes of joins.

| Failure | Cause |
|---|---|
| Seed 97000076 | The test's. It wiped five lanes' whole first replica sets 2 ms after the founding, so they wait for an overrule (BUG-3760). They had no records. Its model counts any node as the keeper of such a lane. That is not mended. |
| `a_reader_on_a_slow_link_is_not_sent_its_backlog_again_and_again` | [BUG-3980](bug-3980-the-pacer-stayed-at-its-least-rate.md). It passes with the fix. |

## What the fixes cost

8e52cd6e and 1560a91a ran in turn on a 32-core VM, as in [530](530-the-first-fixes-after-0.5.0.md#what-the-fixes-cost), with seed 2148. No scene had a violation. Kafka's records were not checked.

| Figure | 0.5.0 | 0.6.0 |
|---|---|---|
| Main: thousands of appends a second for each core | 99, 112, 106 | 107, 101, 101 |
| Main: p99 of appends, in ms | 20.0, 13.6, 12.7 | 12.7, 13.5, 14.1 |
| Main: p99 of atomic appends | 45.8, 31.4, 29.3 | 30.0, 32.8, 34.1 |
| Main: p99 of remote delivery | 230, 153, 148 | 150, 155, 160 |
| Catch-up, in seconds | 7.6, 3.2, 3.3 | 3.7, 4.0, 3.9 |
| Catch-up: longest stall, in ms | 143, 58, 134 | 55, 66, 66 |
| Kafka: thousands of records a second for each core | 266, 238, 259 | 238, 226, 233 |
| Kafka: p99, in ms | 16, 18, 17 | 19, 19, 18 |

By the medians, **the main job does 4% less for each core, Kafka's producers 10% less, and a catch-up takes 19% longer.** The main job's ranges overlap.
