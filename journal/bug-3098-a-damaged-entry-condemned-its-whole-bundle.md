# BUG-3098: one damaged entry condemned its whole bundle

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Records are repaired a block or bundle at a time, of up to 256 KiB. A disk mends one bad sector in either by itself. If every replica has worse damage in the same one, or any in one that 0.5 wrote, `accept-loss` takes all of its entries, unless a bucket or another region has them.

**How to avoid it.** Give the region a bucket, and replace a disk that reports damage.

**How it showed.** In an independent test of the runbooks, one byte went bad on each of three replicas during a split, each in another entry. None was repaired, and `accept-loss` took 104 to 214 of 600 entries.

**The cause.** In a split each replica writes its small records again as bundles, which replace them in the index. A bundle has one checksum, so damage made a gap of all its records, on every replica.

**The fix.** The catalog remembers where the replaced records are, for as long as their segment lasts. A read that finds a bundle damaged goes on with those, and only a record that fails too becomes a gap. Its peers then have it.

A pack has XOR parity, one sector for each 256 KiB, and narrower stripes in an extent under 128 KiB (`format/pack/parity.rs`). A background job mends a damaged block with it, and stores the rows as it would a peer's.
That works even if every replica has damaged the same entry.

A bundle in a segment has the same parity, in the item after it (`format/bundle_parity.rs`). Start-up mends one as it scans, and writes it again in its first checkpoint.
Leaving that to the first read failed the store's model, since a torn write can be mended too, and then looked like damage.

**Why not an exchange of damaged copies.** Replicas divide their blocks differently, and a damaged zstd frame does not decompress. A pack's entries have no checksums of their own, so nothing could vouch for the parts.

**The cost.** About 200 bytes of memory for each bundle, until its records' segment is compacted. Packs and bundles are 2 to 3% larger. Older ones are read as before.

**What is left.** Parity does not mend two bad sectors in one group, a whole sector of an extent under 128 KiB, an extent's table, or the 16 bytes before a bundle. Each of these costs entries only if it meets damage on every other replica.
`open_bug_two_bad_sectors_cost_no_whole_block` shows the first.

**The tests.** `damage_to_a_bundle_costs_only_the_records_whose_first_copies_are_damaged_too`, `a_bundle_with_no_first_copies_mends_a_bad_byte_by_itself` and `a_pack_mends_a_bad_byte_or_sector_by_itself`. Mutant 3098.
