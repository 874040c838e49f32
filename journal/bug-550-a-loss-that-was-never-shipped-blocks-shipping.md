# A loss that was never shipped blocked shipping

2027-01-02. Severity: high. Status: **fixed**.

**How it showed.** In a long split, a region evicts records that another has yet to get. If the bucket then lost them, the other region got nothing more from that origin, even once the loss was accepted.

**The cause.** A region admits whole epochs in causal order, and a copy cannot have a hole in what it has yet to admit.

**The fix.** The origin sends *gap records* in place of an accepted loss (O16), and they are stored, passed on and uploaded like any others. Each shard that may have lost an entry has a mark there. Its readers get all
that comes before, then fail as damaged, and are told where to go on. One admission stands for those that were lost, and the topics are sent again. A repair never takes a gap record for a copy.

**The tests.** In `bucket_losses.rs`: `shipping_goes_on_past_an_accepted_loss`, `readers_in_other_regions_are_told_of_a_loss_that_was_never_shipped`, `a_topic_whose_definition_was_lost_reaches_the_other_region` and
`an_origin_does_not_take_back_its_own_gap_records`. Mutants 1255 to 1257.

**The cost.** Two new kinds of entry, which exist only at version 5. An SDK of 0.3.0 takes the mark for a tombstone, and says "trimmed". Nobody knows which shards the lost records had, so every shard of the lane is marked that
had an entry between the loss and the end of the bucket.

**What 0.4.0 left.**

- A region keeps its gap records for good, even if the lost objects are put back. Only its readers are told of them, and not `status`.
- A reader of unmarked shards may get an entry whose cause was lost, as it may in the origin.
- Only a bucket's losses can be accepted, and only a living origin sends gap records. So records that [every disk has damaged](75-when-a-record-is-lost.md) before they were shipped or uploaded still block shipping
  (`open_bug_shipping_goes_on_past_an_entry_that_every_disk_has_damaged`).

**Review.** An independent review tried three regions with atomic entries, causes that cross regions, losses in every lane, power cuts while the gap records were sent, and a restore from them. No reader passed a loss in silence.
After the restore some were told of a trim, which is [BUG-1048](bug-1048-lost-admissions-were-called-a-trim.md). No loss was longer than one bundle.

## Closed in 0.5

`accept-loss` also takes a region's own records that every disk has damaged. The members store gap records in their place, which mark every shard of the lane. See [journal/222](222-finishing-the-fixes-of-lasting-stalls.md).
It does not take damage in the copy of a retired region's stream.

The tests are `shipping_goes_on_past_an_entry_that_every_disk_has_damaged` and `uploads_go_on_past_an_entry_that_every_disk_has_damaged`, with mutant 1669.
