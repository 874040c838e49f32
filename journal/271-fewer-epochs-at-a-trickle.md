# Fewer empty records at a trickle

2027-01-08. Status: adopted. Code: `region/epoch/timing.rs` and `lane/head/wanted_clock.rs` in `protocol`.

## The problem

Sixty appends a second in three regions took over two cores. The simulator counted 66 records for each append, or four in each of 17 lanes. We had expected three: one to close its epoch, and one to admit it in each other region.
The fourth was a reader's. After 1 ms it asks every quiet lane to advance its clock, just before the new epoch would have done so.

## What was chosen

- An epoch that closes local entries is opened as soon as ever, since local readers need those records anyway.
- One that would only admit fewer than 16 entries waits until 31 ms after the last epoch, and meanwhile rides on any other. A lone entry on a quiet cluster does not wait.
- A head that is seldom asked to pass a fresh stamp leaves that to the next epoch, for two intervals at most.

Together they make 33 records for each append; they were not counted apart. On a quiet 32-core machine, with the changes of [270](270-one-interval-for-all-lanes.md), `trickle` went from 1.8-2.3 cores to 1.3-1.4.
Remote delivery's p99 rose from 124-128 ms to 136. The target of 0.8 cores is not met.

## Options

In the simulator, with a wait of 40 ms. Counts are for each append.

| After a burst of copies, a node stays busy | Rounds | Sends | Disk jobs | Local delivery, median ms | Remote p99, ms |
|---|--:|--:|--:|--:|--:|
| It is never busy | 297 | 220 | 69 | 2.8 | 126 |
| To the end of that interval | 236 | 172 | 64 | 3.6 | 132 |
| For one more (chosen) | 209 | 146 | 52 | 7.5 | 148 |
| For three more | 204 | 137 | 50 | 8.9 | 151 |

That left no slack under 150 ms, so the wait became 31.

Not built: spacing all epochs further apart, which would bring back the readers' records; and not shipping an epoch until it closes entries. A lane does not know whether another had any,
and most epochs now close some.
