# BUG-1541: before an upgrade was finalized, late horizons took entries that were to be kept

2027-01-03. Severity: medium (lost data). Status: **fixed**. It was what [BUG-500](bug-500-entries-went-after-a-longer-retention-was-acknowledged.md) had left.

**How it showed.** In a script at protocol version 4, a topic was made `forever`, and a read after the answer had all of its entries. Horizons from before the change then arrived, and its lane trimmed them.

**The cause.** Version 4 has no fields to date horizons, so their lease counted from their arrival.

**The fix.** The date travels in two places that 0.3.0 decodes and ignores. A head adds it to its `Usage` as a sampled record with the stamp zero, which the size horizon passes over.
The epoch lane sends it back as the region's dependency on itself, which `place_at` overwrites. So the lease counts from the head's own message, as at version 5. Horizons without a date give no lease.

Each place has room for one number, so the head's generation is mixed into its clock. Another head's date passes for a current one about once in ten billion.

**The test.** `before_an_upgrade_is_finalized_late_horizons_take_nothing`, in `retention_changes.rs`, and mutant 1741.
By hand, two regions of real 0.3.0 nodes were rolled forward, back and forward again, and finalized. Entries expired at every stage but one mixed one (see the cost), a `forever` topic lost none, and no node logged an error.

**The cost.** While a node of 0.3.0 heads the epoch lane, nothing expires in the lanes that upgraded nodes head. That ends when the region's last node is upgraded, with no need to finalize.

**What is left.** A lane whose head runs 0.3.0 acts on any horizons, however late. Only that release's code is involved, so it has no fix. `open_bug_late_horizons_take_nothing_under_a_head_of_0_3` has the simulator imitate such a head.

**Review.** An independent review rolled two real regions with `--retain-bytes` from 0.3.0 forward and back, a node at a time. No node panicked or logged an error, no stage kept less than the limit, and a `forever` topic lost nothing.
The regions grew beyond the limit only while partly upgraded, and were back at it once the last node was upgraded. Mutant 1741 is caught.

**Closed on 2027-01-08.** No program of 0.3 can take part in a cluster any more, and no node runs at version 4 ([journal 210](210-one-version-on-the-wire.md)). The fix for that version went with it. Its scripts run at the present one, without `before_an_upgrade_is_finalized_` in their names.
