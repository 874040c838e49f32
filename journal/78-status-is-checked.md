# The simulator checks `status` against the true state

2027-01-01. Status: adopted. Code: `testing/sim/src/check/status.rs`, `testing/lab/src/bench/status_check.rs`.
Repeat with `sennit-sim --seeds 3000` and `sennit bench testing/workloads/chaos.toml --rate 600`.

## The problem

Operators wait for `healthy` before they empty the next disk, and several defects in 0.2 did their harm while it said so. The
tests read the same reports as `status` did, and never ran its code under faults.

## The checks

Both call the code that `sennit status` calls.

| Claim | The simulator's truth | The chaos run's truth |
|---|---|---|
| Every node is up | Its processes | The operating system's |
| Lanes have their replicas, with their history | Each store's tips and gaps, against the one true log | Only that the replicas are running processes |
| Lanes accept appends | Room on disks, and no cut link or uncommitted record for 2 s | Every lane gave a reader new entries within 3 s |
| Lag | The true log and admissions, to 0.1 s and a twentieth | Reads to the end in every region, to 0.5 s and a twentieth |
| It becomes healthy | After every seed | After the run |

The chaos run could have used its tails. But a tail may be late for reasons of its own, so it cannot show that an entry was
missing. A read to the end can, by promise 5. What the epoch lane writes is given to no reader, so the run
[times that by the lane's tip](bug-4790-the-chaos-run-took-a-mark-for-a-false-lag.md).

Lag that `status` marks as estimated is not judged, nor is the lag of a region whose wall clock has jumped.

## What they found

The first 4,500 seeds made about 150,000 verdicts of healthy, and 7 seeds failed, for three reasons. All were faults of the
system, and [the list of bugs](bugs.md) has them: a stalled lane was healthy (2 seeds), so was a node that had not joined (4),
and a node that never joined could not be forgotten (1). `healthy` also had no bound on lag, and now has one of 5 s.

## Planted lies

| Lie | What caught it |
|---|---|
| Lag is the newest missing entry's age (`testing/mutants/52`) | The simulator by seed 1, and 70 s of chaos |
| A node that is down is no problem | The simulator by seed 1, and the same chaos run |
| A learner is no problem; nor is a missing replica; nor a full disk | The simulator, by seeds 2, 2 and 3 |
| A stalled lane is serving (`testing/mutants/53`); old lag is no problem | A script for each |
