# A segment is compacted only where that pays

2027-01-01. Status: current. Code: `crates/storage/src/format/pack`, `crates/storage/src/store/compaction.rs`.

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#compaction) describes it.
