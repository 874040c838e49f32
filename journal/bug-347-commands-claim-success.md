# BUG-347: Four `admin` commands claimed what they had not done

Date: 2027-01-02. Severity: medium. Status: fixed.

**How it showed, and why.** Each exited with 0.

- `set` covered the regions of its cluster file, so an old file left one out.
- `mark-bucket`, as `status` worded it, acted on the file's first region. `overrule` had the same default.
- `retire` never asked whether the region was running. One that was went on acknowledging appends that no other region got.
- `found`, away from `founding.toml`, gave the first regions no bucket and no retention.

**The fix.** `set` and `retire` fail if any node knows of a region that the file lacks. `mark-bucket` and `overrule` need `--region` where there are several, and `status` includes it.
`retire` refuses if a node of the region answers that it is founded and has not stopped, or if none answers and a survivor still reaches it. `found` needs the file, or at least one setting as a flag.

**The tests.** `an_order_that_cannot_be_carried_out_as_it_reads_is_refused` and `a_first_region_is_not_founded_without_its_settings`. Both failed before the fix. Mutant 547.

**The cost.** Scripts may need `--region` or `--bucket none`. `retire` waits for its timeout before it refuses, since the survivors take a moment to miss a region that was just stopped.

**What is left.** A region that is cut off from the operator and from every survivor cannot be told from a destroyed one.
The check is the command's: the SDK's `order` does not make it.

**Review.** An independent review reran the commands, which held. It then started a retired region again, which acknowledged appends. That is [BUG-470](bug-470-a-retired-region-acknowledged-appends.md), and is fixed.
One that stays cut off has a test, `open_bug_a_retired_region_that_is_cut_off_acknowledges_nothing`.
