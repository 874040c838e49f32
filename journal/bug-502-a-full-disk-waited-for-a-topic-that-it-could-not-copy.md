# BUG-502: retention could not free a full disk once another region had created or changed a topic

2027-01-02. Severity: medium (outage). Status: fixed. It came with the fix of BUG-312, and was in no release. The tests are in `testing/sim/tests/sim/retention_changes.rs`.

**How it showed.** In a script, a region with no retention filled its disks with another's entries. The other then created a topic, or changed one's retention. Setting `retain_age`, which is the documented cure, trimmed nothing.

**The cause.** Retention waited to read the other region's log as far as its newest topic, and a full disk copies nothing.

**The fix.** A region that has yet to read so far asks for the other's retentions, every 4 s, and merges them into its own catalogue. A retention is a mergeable register, so reading the changes later does nothing more.
An unknown topic has no entries here. The first fix only compared the two lists. That still waited after any change, and it caused [BUG-531](bug-531-a-corrected-retention-still-deleted-in-another-region.md).

**The tests.** `retention_frees_a_full_disk_though_another_region_has_…` for a topic that was created, changed, and changed twice, each of which failed before its fix. Also `a_full_disk_keeps_a_topic_that_another_region_has_since_made_forever`, and mutants 702 and 731.

**The cost.** Version 5 adds the messages `RetentionsQuery` and `Retentions`, of up to 200 KB. A change of retention can take effect in another region before the entries that preceded it arrive there.

**What is left.** A region's first retention takes nothing while another region is cut off and not retired. Version 4 cannot ask ([BUG-504](bug-504-two-losses-before-an-upgrade-is-finalized.md)).

**Review.** An independent review had a mistaken, shorter retention arrive ahead of the entries, and its correction long after them. Nothing was deleted, since those entries need a later check
(`a_shorter_retention_that_arrives_ahead_of_the_entries_takes_none_once_it_is_corrected`).
