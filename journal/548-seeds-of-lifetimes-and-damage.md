# 548: Seeds that restore, add and retire regions, and seeds that damage each replica

2027-01-09. Status: in use. Code: [`lifetimes`](../testing/sim/src/lifetimes/mod.rs) and [`damage`](../testing/sim/src/damage.rs).

## The problem

People found BUG-3091, 3092, 3098, 3111 and 3112, and no seed did. Seeds compared only entries after a restore, added no region, and never damaged all of a lane's replicas.

## The design

Each is a *family* with seeds of its own. A second world in some of the usual seeds would have made those slower, and could not be run alone.

The model knows only what clients asked for and were told. A change has no stamp, so its session appends a marker before it and after it, and a cut is judged by those.
Reading the lanes' undo logs would be exact, but would share their mistakes.

## Wrong guesses

- The model first undid every change from beyond the cut. But a region hears of another's changes early, so it now demands that only of deletions (BUG-3790), and of the source's own changes.
- It asked for every kept entry's offset, though one before the first offset need have none.
- It took a bookmark's lowest place for how far a trim goes. After a raise, some shards are further on.

## What they find

Each fix was taken out in turn. Only a few seeds have been run, since a lifetime takes about 8 s.

| Fix taken out | Seeds | Result |
|---|---|---|
| BUG-3091 | `lifetimes` 0 to 20 | **Not found** |
| BUG-3092 | `lifetimes` 0 to 11 | Seed 11: a restored topic has lost an entry. |
| BUG-3098, as in mutant 3098 | `damage` 0 to 149 | **Not found.** Before that bug's latest fix, nine of those failed with nothing taken out, such as 0, 20 and 34. That fix probably mends what the mutant breaks. |
| BUG-3111 | `lifetimes` 0 to 18 | Seed 18: `was_committed` denies a committed number. |
| BUG-3112 | `lifetimes` 0 | Seed 0: a new region denies a topic that exists. |

CI runs the first 8 lifetimes, and the first 40 seeds of damage. No lifetime drains a region before it is retired, or restores while one is joining.
