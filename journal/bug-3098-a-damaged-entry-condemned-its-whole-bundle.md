# BUG-3098: one damaged entry condemned its whole bundle

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Compacted records are repaired a block of up to 256 KiB at a time. If every replica has damage somewhere in the same block, and no bucket or other region has it, `accept-loss` takes all of its entries, even those that some disk has whole.

**How to avoid it.** Give the region a bucket, and replace a disk that reports damage.

**How it showed.** In an independent test of the runbooks, one byte went bad on each of three replicas during a split, each in another entry. None was repaired, and `accept-loss` took 104 to 214 of 600 entries.

**The cause.** In a split each replica writes its small records again as bundles, which replace them in the index. A bundle has one checksum, so damage made a gap of all its records, on every replica.

**The fix.** The catalog remembers where the replaced records are, for as long as their segment lasts. A read that finds a bundle damaged goes on with those, and only a record that fails too becomes a gap. Its peers then have it.

**The cost.** About 200 bytes of memory for each bundle, until its records' segment is compacted.

**What is left.** Once a segment is compacted, its records are in a pack's compressed blocks, and a node that was sent a bundle never had its records. Either still becomes a gap as a whole.
Replicas divide their blocks differently, so mending one would take an exchange of damaged copies, entry by entry, checked against the block's sum. That has not been tried.
`open_bug_damage_to_a_pack_costs_only_the_damaged_record` shows it.

**The test.** `damage_to_a_bundle_costs_only_the_records_whose_first_copies_are_damaged_too`. Mutant 3098.
