# BUG-343: `sennit append` exited with "not appended" after appending

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** With stdout on a full disk, the command appended its entry and exited with 1. A script that repeats after 1 then appended it twice.

**The cause.** Any failure without a status of its own exited with 1. So did a context file that could not be written, an interrupt, and a refused line after others that were appended.

**The fix.** One place decides: if anything was appended, any failure exits with 3. So 1 and 4 mean that nothing was. The context file is saved even if stdout is broken, and the other way round.

**The test.** `an_append_that_fails_after_appending_does_not_say_that_it_appended_nothing`, which failed before the fix. Mutant 543. Two older tests expected 1 after an entry was appended, and now expect 3.

**The cost.** A script that appends several lines sees 3 where it saw 1 or 4. The stamps that were printed, and the message, say which lines are in the log.

**Review.** An independent review tried a full stdout and stderr, a closed pipe, SIGINT, SIGTERM, an oversized later line, a key, a named writer and a context file that vanished. Each exited with 3.
