# BUG-3098: one damaged entry condemned its whole bundle

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Lost data and wrong answers.

**What happens.** Records are repaired a block or bundle at a time, of up to 256 KiB. A disk mends scattered bad bytes by itself, or two bad sectors in 512 KiB of a large file. If every replica has worse damage in the same block, or any in one that 0.5 wrote, `accept-loss` takes all of its entries, unless a bucket or another region has them.

**How to avoid it.** Give the region a bucket, and replace a disk that reports damage.

**How it showed.** In an independent test of the runbooks, one byte went bad on each of three replicas during a split, each in another entry. None was repaired, and `accept-loss` took 104 to 214 of 600 entries.

**The cause.** In a split each replica writes its small records again as bundles, which replace them in the index. A bundle has one checksum, so damage made a gap of all its records, on every replica.

**The fix.** The catalog remembers where the replaced records are, for as long as their segment lasts. A read that finds a bundle damaged goes on with those, and only a record that fails too becomes a gap. Its peers then have it.

A pack has Reed-Solomon parity, two sectors for each 512 KiB, and narrower stripes in an extent under 256 KiB (`format/pack/parity.rs`). It mends any two stripes, or one byte in every column.
The first fix had one XOR stripe for each 256 KiB, which took as much room, and failed at two bad bytes. An extent's table is now stored twice, since one bad byte there cost up to 8 MiB.
A background job mends a damaged block with it, and stores the rows as it would a peer's.
That works even if every replica has damaged the same entry.

A bundle in a segment has the same parity, in the item after it (`format/bundle_parity.rs`). Start-up mends one as it scans, and writes it again in its first checkpoint.
Leaving that to the first read failed the store's model, since a torn write can be mended too, and then looked like damage.

**Why not an exchange of damaged copies.** Replicas divide their blocks differently, and a damaged zstd frame does not decompress. A pack's entries have no checksums of their own, so nothing could vouch for the parts.
For damage to cost only itself, each entry would have to be stored alone, uncompressed and with its own checksum. No parity does that: it only raises the damage that is needed.

**The cost.** About 200 bytes of memory for each bundle, until its records' segment is compacted. Packs and bundles are 2 to 3% larger, and an extent has about 100 bytes more for each block. The second stripe and the sectors' checksums cost two more passes over what is written, which has not been timed. Older ones are read as before.

**What is left.** Parity does not mend three bad sectors in one group, two in an extent under 256 KiB, one in an extent under 128 KiB, or the 16 bytes before a bundle. Under 1 MiB, both tables may be in one sector. Each of these costs entries only if it meets damage on every other replica.
`open_bug_three_bad_sectors_cost_no_whole_block` shows the first.

**The tests.** `damage_to_a_bundle_costs_only_the_records_whose_first_copies_are_damaged_too`, `a_bundle_with_no_first_copies_mends_a_bad_byte_by_itself`, `a_pack_mends_a_bad_byte_or_sector_by_itself`, `two_bad_sectors_or_scattered_bytes_cost_no_whole_block` and `a_bad_table_costs_no_extent`. Mutant 3098.
