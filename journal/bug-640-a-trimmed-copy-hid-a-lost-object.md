# A trimmed copy hid a lost object, on nobody's word

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | Critical: lost data. It was never released. |
| Status | Fixed |

**How it showed.** A bucket lacked some objects for 30 s, and another region had trimmed a shard in them. The region then took that region's copy. Its readers of the shard were told "trimmed", `status` was healthy, and the objects were
not read when they came back.

**The cause.** The fix of [BUG-335](bug-335-an-emptied-bucket-is-not-refilled-past-a-trim.md) took such a copy after a wait. It also took a bundle that went on beyond the loss, whose tombstones then hid entries that were never lost. And for a gap's first record it took
whichever region answered first, though another had more.

**The fix.**

- Records that exist only with tombstones are a loss like any other. After 30 s `status` names them, and the copy is taken only once an operator has accepted that (O14).
- What follows the tombstones is repaired meanwhile, by a pull that begins after the other region's cutoff.
- A copy is refused if a tombstone stands for entries beyond the accepted loss, or if another region has all that it has and more.

**The tests.** In `bucket_losses.rs`: `no_trimmed_copy_takes_the_place_of_a_lost_object_unless_an_operator_accepts_that`, `a_trimmed_copy_hides_no_entry_that_was_not_lost` and
`of_two_trimmed_copies_the_one_with_more_entries_is_taken`. Mutant 840. `a_shard_that_another_region_has_trimmed_does_not_keep_the_others_from_being_repaired` now accepts the loss first.

**The cost.** The other shards' entries in those records wait for the operator, and so for an upgrade to be finalized. No format changes.

**What is left.** Once the operator has accepted and the copy is taken, the original is not read again, and `status` has no warning. The command says so. Some copies [were not used in full](bug-641-a-trimmed-copy-is-taken-whole-or-not-at-all.md).

**Review.** An independent review cut the power three times before the loss was accepted, and once just after. No reader was told "trimmed" before, and the other shard was repaired after (`power_cuts_neither_let_a_trimmed_copy_in_nor_keep_an_accepted_one_out`). The changed test had lost three checks, which are back: the loss is reported at 20 s, it cannot yet be accepted then, and `status` ends with no problem.
