# A region is drained before it is retired

2027-01-08. Status: adopted. Code: `crates/client/src/retirement/mod.rs`, `crates/protocol/src/lane/head/drain.rs`. The bug is [BUG-347](bug-347-commands-claim-success.md).

## The problem

We had proved that a region which is cut off must acknowledge appends, and concluded that no fix was possible. The proof holds, but it was `retire` that lost the entries.
It demanded that the region be stopped, and never checked that anything had been shipped. So even a planned retirement of a healthy region lost its last moments.

## The options

| | For | Against |
|---|---|---|
| A lease from the other regions | A region that is cut off stops by itself. | Every long split would stop appends, against promise 8. |
| The survivors' controllers check | One order would do. | It needs a final epoch gathered over lanes and sent between regions, and each survivor must still know about the others. |
| **The operator's client drains it** | The servers gain one flag and one field of a report. A second run takes up from the reports. | The check needs a client for every region, so `Client::order` now refuses `Retire`. |

## When a lane has had its last entry

Reports of different lanes are not one snapshot. A participant can report that it has nothing open, then get a delayed proposal, and finish the append before its coordinator reports.
Two rounds of reports almost close that, but a deposed head can answer the second. So a head that has the order ignores proposals instead. "Nothing open" is then a stable property of one lane, and one round is enough.
An atomic append that is caught in that moment ends as unknown, and is not appended.

The epoch lane's newest entry can still rise, when it logs another region's topic or starts retention. Neither is anything that a client was promised, and the next round sees it admitted.

## What else it checks

- A region on old disks would take the survivors' epochs of its lost history for its own. So it reports no final epoch until every region has verified it.
- It may be the only one to have the last entries of a region that was lost before. The survivors must have admitted those too. This has no test.
- Two operators might retire two regions into each other. The last round needs a survivor that is not being retired.

## No order undoes it

An undo could race with the last step, and lose entries after all. But a region that is stopped, and whose only successor is then destroyed, must not stay stopped. So the order lapses once every other region is retired.

## The cost

Appends test one more flag. With three regions of one node each, the whole test on real processes takes 1.2 s, starting the cluster included.
