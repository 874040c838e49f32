# BUG-3098: one damaged entry condemned its whole bundle

2027-01-10. Severity: critical. Status: **fixed**.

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

**Why that is a limit, and no bug.** The argument was that what is left needs damage to every copy and fails loudly, so it is outside promise 1. It was checked on 2027-01-10, apart from its writing.

| Claim | The check |
|---|---|
| Promise 1 assumes one intact replica. | It "survives the loss of all replicas but one". Here no replica has the block intact. |
| It takes damage to every copy. | `Store::lose` makes a gap of only the records that it read from the bad block, and any peer's records fill it, however that peer divides its blocks. So a record is lost only if its own block is beyond repair on every holder. The new test shows the gap and its filling. |
| It fails loudly. | The store answers `Missing` for the gap, and never skips it. `with_no_copy_left_its_readers_and_status_are_told_and_other_readers_go_on` has readers fail as damaged, and `status` name the records. `accept-loss` lists them, and needs `--yes`. |
| It takes three bad sectors on each replica. | **Not always.** One is enough in an extent under 128 KiB, and one bad byte in what 0.5 wrote. That makes it likelier, but still needs every copy. The manual gives these smaller numbers. |

So the argument holds, and the fact is now among [the limits](../docs/PROMISES.md#power-cuts-and-repair). Entries whose own bytes are intact can be lost with their block, and the limit says so.
The open test asked one disk to mend three sectors alone. More parity would only move that to four. `three_bad_sectors_are_reported_as_a_gap_which_a_peers_records_fill` does the same damage, and asserts what is promised.

**The tests.** `damage_to_a_bundle_costs_only_the_records_whose_first_copies_are_damaged_too`, `a_bundle_with_no_first_copies_mends_a_bad_byte_by_itself`, `a_pack_mends_a_bad_byte_or_sector_by_itself`, `two_bad_sectors_or_scattered_bytes_cost_no_whole_block` and `a_bad_table_costs_no_extent`. Mutant 3098.
