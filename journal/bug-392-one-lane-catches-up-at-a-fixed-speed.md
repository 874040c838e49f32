# BUG-392: one lane catches up at 215 MB/s, whatever the hardware

2027-01-02. Severity: medium. Status: **open**. No fix has been tried.

**How it showed.** A hot shard's backlog of 1.5 GB took 8 s on links with no limit. So 30 million entries would take about 29 s, where 5 are promised.

**Cause.** A feed has 32 MiB of credit for each round trip (`shipping/receiver.rs`).

**Test.** `open_bug_a_hot_shards_backlog_is_readable_within_five_seconds`.

**What to try.** Give the node one budget, of which a single feed may take most.
