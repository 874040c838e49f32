# BUG-4520: small records kept large messages in memory

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** In five minutes of the main job at 461,000 a second, the largest node grew evenly from 0.9 GiB to 2.1. At 120,000 a second every node grew by 2 MB a second, long after retention had begun.

**The cause.** A sampling allocator showed the live heap rising from 371 MB to 590 in two minutes, and 209 MB of that in messages from other nodes. A record was a slice of its message, and one message ships the records of several lanes.
The cache counts only a record's own bytes, so it keeps the tiny records of a quiet stream, such as the epoch lane's, long after their large neighbours have gone. Each kept its whole message.

**The fix.** A record under 48 KiB is copied out of a message that is over eight times its size. A larger one is not, since it can be [lent](700-sends-with-no-copy.md), so it may still keep a message of many times its size.

**The wrong guess** was the allocator again, as in [BUG-2741](bug-2741-a-busy-nodes-memory-grew-for-minutes.md).

**The test.** `a_small_record_does_not_keep_a_large_message_in_memory`, with mutant 4520.
