# BUG-347: Four `admin` commands claimed what they had not done

2027-01-02. Severity: medium. Status: **fixed**.

**How it showed, and why.** Each exited with 0.

- `set` covered the regions of its cluster file, so an old file left one out.
- `mark-bucket`, as `status` worded it, acted on the file's first region. `overrule` had the same default.
- `retire` never asked whether the region was running. One that was went on acknowledging appends that no other region got.
- `found`, away from `founding.toml`, gave the first regions no bucket and no retention.

**The fix.** `set` and `retire` fail if any node knows of a region that the file lacks. `mark-bucket` and `overrule` need `--region` where there are several, and `status` includes it.
`retire` refuses if a node of the region answers that it is founded and has not stopped, or if none answers and a survivor still reaches it. `found` needs the file, or at least one setting as a flag.

**The tests.** `an_order_that_cannot_be_carried_out_as_it_reads_is_refused` and `a_first_region_is_not_founded_without_its_settings`. Both failed before the fix. Mutant 547.

**The cost.** Scripts may need `--region` or `--bucket none`. `retire` waits for its timeout before it refuses, since the survivors take a moment to miss a region that was just stopped.

**What 0.4.0 left.** A region that is cut off from the operator and from every survivor cannot be told from a destroyed one.
The check is the command's: the SDK's `order` does not make it.

**Review.** An independent review reran the commands, which held. It then started a retired region again, which acknowledged appends. That is [BUG-470](bug-470-a-retired-region-acknowledged-appends.md), and is fixed.
One that stays cut off has a test, `open_bug_a_retired_region_that_is_cut_off_acknowledges_nothing`.

## A region that is cut off

**No fix is possible.** Take two runs in which `far` is cut off from all others, and a client then appends there. In the first, the split heals later. In the second, an operator retires `far` meanwhile.
No message reaches `far` in either, so it acts alike in both. Promise 8 makes it acknowledge in the first, so it does in the second. A lease would end that, but only by ending appends in every split that outlasts the lease.

Nor can the survivors always take those entries later. `far` may never return. If it does, they have trimmed what it lacks and settled topics without it, which is what `retire` is for.
And they cannot refuse `retire` for a silent region, since a destroyed one is as silent.

**The entries are not lost in silence.** `status` used to say only "far: retired" and "healthy". It now warns whenever a retired region answers and has entries that a survivor lacks, and says how to save them
(`what_a_retired_region_acknowledged_in_a_split_is_reported_and_can_be_read`, mutant 773). That is a warning and not a problem, since a region with a second history is retired while it runs, and the cluster must then count as healthy.
While nobody can reach the region, nobody outside it can know. Its own `status` then says that the other regions do not answer. [BUG-570](bug-570-a-retired-region-forgot-it-at-a-restart.md) was the part that could be fixed.

**Review of the proof.** An independent review found it sound, and reran the four commands, which held.

## Closed in 0.5

The proof stands, but it was `retire` that lost the entries. It now stops the region's appends and drains it (C11), and a region that cannot be drained needs `--accept-loss`.
That declares the region destroyed, which [is not promised](../docs/PROMISES.md#not-promised) to lose nothing. See [journal/220](220-a-region-is-drained-before-it-is-retired.md).

The tests are `testing/sim/tests/sim/retirement.rs` and `a_running_region_is_drained_before_it_is_retired`, with mutants 547 and 1662 to 1664. The open test asked for the impossible, and is gone.
