# BUG-321: the only intact copy was released for three damaged ones

2027-01-02. Severity: medium (lost data). Status: fixed.

**How it showed.** In a script, three holders' copies of a record were damaged while a fourth node was down. It returned, was told that they had the record, and deleted the only good copy.
From reading: the scrub began at the first stream in every process, so a node that restarts more often than a pass takes never checked the end of its disk.

**The cause.** A holder vouched from its index. The scrubber's place is only in memory.

**The fix.** A holder reads the records from its disk before it vouches (`store/read_back.rs`), and damage becomes a gap to repair. A reading counts for a minute, so one that outlasts
the request answers the next. A release is of about 16 MiB at most, so that it can be read in time. The scrub starts at a random byte, and goes round to there.

**The tests.** `the_only_intact_copy_is_not_released_for_three_damaged_ones`, `the_scrubber_reaches_the_last_stream_though_the_node_always_restarts_first`, and mutant 521.

**The cost.** Every holder reads each byte that is released, ahead of compaction and unpaced. Releases take longer, as in a drain. Neither was measured. No format changes.

**What is left.** Damage in the minute after a reading goes unnoticed by a voucher. Under frequent restarts the scrub reaches each byte only by chance. A node of 0.3.0 still vouches without reading.

**Review.** An independent review read the fix, and saw its test fail under mutant 521. It found no fault, and wrote no new script.
