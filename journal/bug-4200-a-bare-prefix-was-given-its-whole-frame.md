# BUG-4200: a bare prefix was given its whole frame

2027-01-10. Severity: low. Status: fixed.

**How it showed.** By reading, while [large frames were being read in place](650-sockets-on-short-paths.md).

**Cause.** A receiver allocated a message as soon as it had the eight bytes that give its length: up to 256 MiB for a peer, and up to the largest request for a client, before that client had a permit for it.
Nothing wrote to that memory, so on most systems it took only addresses. But it could be memory that the allocator had already faulted in, and with strict overcommit it counts in full.

**Fix.** A message is allocated once a 64th of it has arrived. Until then it has only a buffer of what has come.

**A wrong guess.** Growing the buffer by doubling, as most servers do, would have copied each large record once more.

**Test.** `a_length_that_is_only_announced_takes_no_memory`, in `crates/transport/src/receiver.rs`, and planted bug 4200.
