# What a review changed in the first fixes of the lasting stalls

2027-01-08. Status: adopted. Each bug's own file has its cause and its tests.

| Bug | The first fix | What was wrong with it | Now |
|---|---|---|---|
| 550 | A sender made gap records for damage that its node remembered to be accepted. | A restart forgot the order. With one region nothing sent them, so uploads stayed blocked. | Members store the gap records. Repair, shipping and uploads need no special case. |
| 550 | | Under one schedule in five, the damage was never reported. | That was an older fault, [BUG-1660](bug-1660-a-loss-that-was-awaited-was-never-reported.md). |
| 681 | A node that cannot find the marker is unfit. | A node that can only read finds it. | Failing writes count too. |
| 1603 | An overruled head forgets keys up to the newest clock that it sees. | A lane that is down shows no clock. | Unknown keys wait until every lane serves. |
| 631 | A dropped entry's time is false if it is a day ahead of the reader's clock. | A reader whose clock was a year slow skipped dropped entries in silence. | It must be a day ahead of the read's start too. |
| 1500 | Records beyond damage are kept, to be staged again. | A follower never freed them. | A commit does. |
| 493, 1595 | | Nothing was found. | |

## Options that were not taken

- **For 1603, raise the stamp again once every lane has served.** A retry could come between a lane's return and that commit, and a new head would not know that a raise was due.
  Waiting costs keyed appends on that lane for as long as another lane is down after an overrule.
- **For 681, probe with a write.** A node that has lost its lanes writes nothing, so it never learns that it could. A probe would cost requests on every node for ever, so its failures are forgotten after ten minutes instead.
  A node that stays read-only can thus get lanes back for 30 s or so in every ten minutes.
- **For 682, drop the shortcut for a bundle with an admitted entry.** The record before a bundle may be on no disk, and then only the shortcut helps. Both stay.

## Reaching BUG-682

Two searches, of 150 and 80 scripted worlds with drains, wipes and compaction, never made a holder send such a bundle. Nor did 400 s of random seeds on four cores: 26 bundles were refused, all by nodes whose state was merely stale.
The test therefore joins the records on their way, as a holder's compaction could. Its first form passed without the fix, because an admission in the bundle counts as an entry.
Without the fix, four repairs were refused 150 times in all. Their drains still ended within 20 s, so the test counts refusals, and does not show a stall that lasts.
