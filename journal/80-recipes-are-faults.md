# The operator's recipes run as faults, and a history says what must be kept

2027-01-01. Status: adopted. Code: `testing/sim/src/faults/{operator,recipes}.rs`, `testing/lab/src/bench/faults/recipes.rs`,
`testing/checker/src/check/kept.rs`. Repeat with `sennit bench testing/workloads/recipes.toml` and `sennit-sim --seeds 2000`.

## The problem

Version 0.2 passed 100,000 seeds and an hour of chaos, and yet replacing a region's disks one at a time, by the runbook,
deleted most of its retained history. Three gaps let that through:

- No test followed the runbook under load. Disks were wiped only when the fault model, which looks inside them, allowed it.
- The chaos run had no retention.
- With retention, the checker let a replay start anywhere, and believed every "trimmed".

## The operator believes `status`

The simulator's operator calls the real `Status::from_reports`, and the chaos run's calls the real command line. Neither
asks the fault model whether a disk can be spared, so a `status` or a `drain` that says "safe" too soon loses data, and fails
the run. In exchange, seeds with an operator leave out flipped bits, which `status` cannot know of.

A recipe that did not run looks the same as one that passed. So each is counted, and a count of zero is a failure.

## What must be kept

| Option | Verdict |
|---|---|
| Ask the servers for their trim points | It is their opinion that was wrong |
| Test only `retain_age`, which a history can judge exactly | The loss needed `retain_bytes`: a rebuilt disk is full at once, but not old |
| Measure the data folders | A rebuilt folder is full of old entries too, which excuses the very loss |
| Turn `retain_bytes` into a number of appends that cannot have used it up | Chosen |

The history's header gives that number and an age. From them the checker derives each entry's earliest expiry.

On the code of 0.2, with 128 MiB and 350 appends a second, a region kept about 8,000 entries. After its disks were replaced,
it kept 3,500 or fewer. But `retain_bytes` then counted padding, so the sound bound was only 3,122, and the run caught the loss in
one of three tries. It caught the replay that silently skipped the beginning at its first chance. Now that retention counts
only records, the bound is a little over half of what is kept. With that loss planted again (`testing/mutants/30`), a run of 100 s
reports it, and likewise a replica that calls a gap trimmed (`testing/mutants/31`).

## What the recipes found

`admin drain` could return while the drained node held the only copy of a lane, and the runbook then forgets the node. It
took any map that named other members as proof. After lost disks, those members are empty until the lane has opened and
copied from the old one. Two of 1,200 seeds with an operator showed it.

The first version of the new retention could leave a small disk full for good. Two seeds with an operator showed that too.

Four first failures were mistakes in the recipes, and not in Sennit:

- A region of two nodes with `min_replicas = 3` serves only until it has listed a third. Replacing a machine there rightly stops it.
- The simulator let a delayed map outlive a reboot of the whole region. It was the first map, without lanes, so the empty
  disks took the region to be founded and new. A real reboot ends the connections, and now so does the recipe. A disk
  that holds only that first map would do the same, if every other disk of its region were empty.
- A restored region finds out only through a lane that opens. One whose lanes cannot open never says so, and serves nothing.
- For the same reason, a restored region cannot find out while one of its nodes is held down. So the chaos run cannot keep it from
  acknowledging appends that are then lost, and restores a region only once the load has ended. The simulator does it under
  load, and checks the other regions.
