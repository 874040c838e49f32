# BUG-4320: after a restore, a read of what remains can skip an entry that offsets still count as kept

2027-01-10. Severity: low. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A backup can catch a topic's lanes at different steps of its retention. After the restore, `Start::Remains` begins beyond the furthest step on every lane, and `offsets()` counts what each lane still has.
In a region whose order differs from the source's, a skipped entry can then lie between two that the reader gives. Each entry's own offset is right, and the skipped ones had expired in the source region.

**How to avoid it.** Ask `offset_of` for an entry's offset, and do not count back from the end.

## How it showed

Seed 1007 of the family `lifetimes`, made to split its lanes, when that was written: four regions and twelve lanes, with a stagger. The reader gave 2 entries, at offsets 68 and 70, where `offsets()` said that 11 were kept from 63 on.
One lane's cutoff of one origin was at epoch 692, and the other lanes' at 681.

The cause above is read from those counts, and from `FindCutoffs::skip_expired`. It should need only several lanes, and no split, but no script shows that yet.

**It has no test.** Later that day, seed 1007 with growth forced passed every check. Nothing was done to fix the bug, so the seed's schedule has probably moved.
