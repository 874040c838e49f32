# A client's reads share its link by fair queueing

2027-01-02. Status: in use. Code: `wire/src/fair_queue.rs`, the node's `transport/outbox.rs`, and the simulator's `world/bandwidth.rs`.
Repeat with `cargo test -p sennit-sim --test old_seeds other_readers`.

**The problem.** A node sent one client's pages in order. So a reader of local entries waited behind every 1 MiB page for the same client's other readers,
and a flood in another region delayed it by 0.6 s at 4 MB/s ([187](187-the-four-old-seeds.md), seed 50102030).

| Option | Outcome |
|---|---|
| Send large pages in parts | It passed the old seed in two of four trials, and adds a copy to every replay. |
| Send small pages as receipts are sent | Not tried. A client's many tails would hold up its receipts, and a read's pages could change order. |
| A third queue, for small pages | Not tried. It needs a threshold, a rule that keeps each read in order, and another against starvation. |
| Self-clocked fair queueing, by read | It passed the script, but by luck: see below. |
| **Fair queueing, by read** | The pages' queue changes its order, and nothing else changes. The node and the simulator use the same code. |

**A wrong guess** was that the self-clocked form would do. It takes its time from the last page to leave, so a small page goes behind all the pages that tie with that one.
The script has three readers of the flood, and only trying other counts showed this.

| Readers of the flood | 1 | 2 | 3 | 4 | 6 | 10 |
|---|--:|--:|--:|--:|--:|--:|
| Longest local delivery, self-clocked (ms) | 377 | 611 | 372 | 528 | 843 | 1,601 |
| With fair queueing (ms) | 377 | 372 | 372 | 397 | 403 | 397 |

**That too passed by luck** (BUG-301). A delivery needs a receipt and watermarks from several nodes in turn, and each could wait for one large page that had begun to leave. One more byte in
an ack moved the script's schedule, and it failed. So a page of over 640 KiB, which only a very large entry or a reader's search makes, now goes in parts of 64 KiB. Over 24 seeds, with 2, 3, 4 and 10 readers of the flood:

| | Longest local delivery | Runs over 0.5 s |
|---|--:|--:|
| Whole pages | 615 ms | 5 of 96 |
| **Parts** | 328 ms | 0 of 96 |

**What is left.** A small page still waits for an ordinary one that is being sent, of up to 512 KiB, and for up to 256 KiB more.

**The cost.** A connection with less than 256 KiB unsent bypasses the queue. On any other, a page costs 0.1 µs with one read waiting, and 0.6 µs with 1,000.
