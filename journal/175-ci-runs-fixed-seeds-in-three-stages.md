# CI runs fixed seeds, in three stages

2027-01-02. Status: in use. Code: `.ci/run` and `.ci/common`. Repeat with `CI=true .ci/run` in a fresh clone. It prints each step's time.

## The problem

A run took 39 minutes on 32 cores, one step after another. It tried 2,000 new seeds, and one seed in 25,000 failed. So one run in twelve failed for a bug that the change had not made.

## The options

| Option | Why, or why not |
|---|---|
| Drop the long tests | They find most of the bugs. |
| Run everything at once | Real clusters then share the CPU with compilers. At a load average of 150, two of their tests failed. |
| **Builds and simulations first, and then real clusters in two groups** | Nothing that depends on time runs beside a large build. |

A run now takes 11 minutes.

Cargo runs test programs one at a time, and each ends with one slow test on one core. So the script asks cargo for the programs, and runs several at once.

New seeds moved to `.ci/nightly`. A fixed seed still does something else after any change to the code, so a change can uncover an old bug. But the same commit always gives the same result.

## Tests that failed by chance

Real processes cannot be made to repeat. We looked for the cause of each failure that we saw:

| Test | Cause |
|---|---|
| The operator's recipes | The stand-in for systemd started a node before the last one had closed its port. Our first fix waited in a pipeline, which failed when a thread vanished, and so started no node. |
| A topic that fills its disk | Its limit lay inside the range of honest results. One run in six failed. |
| Restoring from a bucket | It began before the nodes had learned of the bucket. |
| An S3 server that fails | Probably, the test's own reader was still among evicted entries. |
| The check of dependencies | `cargo-deny` died of SIGBUS once, probably because another cargo rewrote a file that it had mapped. It now runs alone. |
| Twelve replays on one link | Its limit assumed that a random choice of replicas comes out even. |
