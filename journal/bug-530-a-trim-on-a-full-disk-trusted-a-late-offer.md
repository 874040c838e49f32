# BUG-530: A trim on a full disk trusted a late offer, and passed a group

Date: 2027-01-02. Severity: high (lost data). Status: fixed. It was in no release in this form.

**How it showed.** In the simulator, in a review of [BUG-480](bug-480-a-trim-on-a-full-disk-passed-a-group.md). East's disks were full, and the delay of the link from west grew slowly to 4 s. A group began in west. East then trimmed the entry that the group had yet to process.

**The cause.** With no record to send round, the trim waited 2 s and took west's last offers for the ends of its streams. A link that is late, but never silent, delivers old offers.

**The fix.** That way of hearing from a region is gone, since no wait is long enough. A trim that cannot append its record fails at once with `RegionUnheard`, unless every other region is retired.

**The test.** `a_trim_on_a_full_disk_does_not_trust_an_offer_that_was_long_on_its_way`, which failed before the fix. Mutant 730.

**The cost.** [BUG-483](bug-483-a-full-disk-cannot-hear-from-a-region.md) is wider: a full region with a living neighbour trims no topic behind a snapshot. Before, it could still go to an earlier floor that it had not yet trimmed to.
So the two-region case of `a_trim_on_a_full_disk_goes_to_the_earlier_floor` is now a test of that open bug. Plain trims and retention work as before.

**Review.** An independent review, only by reading, found no way for a trim of a topic that has no record to go on while another region lives.
