# 760: Seeds that overrule lanes as they split

2027-01-10. Status: in use. Code: [`overrules/`](../testing/sim/src/overrules/mod.rs).

## The problem

No seed overruled a lane with shards. The usual checks and the checker of histories allow no loss, and a region that loses what another has must stop.

## The design

| Seeds | The overrule | The judge |
|---|---|---|
| A third | A lane's members restart but one, and the operator does not wait for it. Nothing is lost. | The usual workload, checks and checker. The history's header has no window for keys, since an overrule may call a retry too old. |
| The rest | A lane's nodes go back to disks from up to 1.2 s before, while the other regions and the bucket get nothing. Between two of those comes a restore, a new region or a retirement. | A model of plain, atomic and guarded appends to numbered shards |

Adding an overrule to `lifetimes` was not tried. Its model has no gaps, and its group, trims and topics would each need their own allowance for a loss.

## What it found

Of the first 24 seeds, 12 failed. Four were the family's own fault: three lacked the operator who confirms retention, and one held keys to their window. The other eight, and one of the next 24, were five bugs:

| Bug | What happened | Needs a split |
|---|---|---|
| [4505](bug-4505-a-gap-overtook-earlier-entries.md) | A gap overtook the parent's entries. | For one shard |
| [4506](bug-4506-an-overruled-epoch-lane-admitted-anew.md) | The epoch lane admitted anew what it had lost. | No |
| [4507](bug-4507-an-overruled-lane-never-copied-what-was-admitted.md) | A lane never copied what was admitted. | No |
| [4508](bug-4508-the-way-past-a-gap-skipped-a-bundle.md) | The way past a gap skipped a bundle. | No |
| [4509](bug-4509-a-lane-opened-on-recent-snapshots.md) | A lane opened on recent snapshots, with half an atomic entry. | No |

The scripts of overrules had one region, and disks that were seconds old. That hid most of these.

## Checks that were reviewed with it

- `share_an_age` counts from the change's commit, and demands its answer. The check of `status` excuses a missing lane only until its region has split into it.
- The seeds of `lifetimes` now judge O3 and O18, which need only the nodes' committed state and the bucket's bytes.
- That day's edits of the checks `fencing`, `cutoffs`, `holdings` and `mod` made none weaker. `fencing` had excused a round, and was already restored.
- The twenty planted bugs of 670 and 680 were all caught. They were built at once, each behind a variable of the environment, to save twenty builds.

## Three hundred new seeds

Nine failed. One was [BUG-4820](bug-4820-a-replica-that-was-behind-hid-the-way-past-a-gap.md). In eight, promise 8 blamed a split between regions for a wait on the lane whose nodes the family had itself crashed. The history had no mark for that crash, and now has one, as for every other fault of a node. Promise 8 still holds that region until the first crash, and the others until their own faults.

The model has a weakness left. If no entry follows a gap, its writer reads on from the end, and would miss a guarded entry that came between the two reads. No seed has met that.
