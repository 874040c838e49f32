# A head prefetches a batch

2027-01-08. Status: in use. Code: `lane/head/append.rs` in `protocol`.

With one region flat out, `Head::validate` and its iterator took 4% of the servers' CPU, or 90 ns an entry. They do almost nothing. But another core had received the batch, and each entry's place depends on the last one's length, so the cache misses came one by one.

The head now first reads a byte of each cache line. Those loads are independent, and need no `unsafe`. In a small program that walks and copies batches of a hundred entries from another thread, an entry took 32 to 36 ns, down from 86 to 93. Its gain in a cluster was not timed alone.
