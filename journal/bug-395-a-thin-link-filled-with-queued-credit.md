# BUG-395: a catch-up queued seconds of records on a thin link, and restarts wasted them

2027-01-02. Severity: medium. Status: the repeats are fixed, and the stall of local delivery is open. Code: `CreditWindow` in `shipping/receiver.rs`.

**How it showed.** With 16 s of entries to cross a link of 1 MB/s, and three restarts, the link was busy for over 24 s in about one seed of eight. `a_thin_link_is_not_filled_with_repeats` ran only a seed that passed, until other changes altered that seed.

**Cause.** A feed's window was twice what it had taken in the last quarter of a second. Feeds that share a link each get their window in one burst, at the link's whole speed, so each took the whole link for its own.
Sixteen feeds kept 4 to 8 s queued. A restart wasted all that was queued for that node. Halving the first credit changed nothing, since the windows grew back.

**Fix.** A receiver times one grant at a time. If a backlog takes over a second to use it up, the window is cut in proportion, to 64 KiB at least. The queue in that test now settles at 0.9 s.

| | Seeds | Typical | Worst | Over the limit of 24 s |
|---|--:|--:|--:|--:|
| Before | 24 | 22.6 s | 25.7 s | 3 |
| After | 48 | 20.0 s | 22.4 s | 0 |

**Test.** `a_thin_link_has_few_repeats_whichever_lanes_the_restarts_move`, which was an open bug's test and is unchanged.

**Cost.** After a stall of over a second in a catch-up, a feed has a smaller window for one round trip. No format changed.

**What is left.** A catch-up on full links still delays local delivery by about a second: `open_bug_a_catch_up_on_full_links_does_not_stall_local_delivery`.

**Review.** An independent review found that the window also shrank for a delay that was no queue of its own ([BUG-511](bug-511-a-long-round-trip-was-taken-for-a-queue.md)), and that each change of source added to it ([BUG-510](bug-510-detours-filled-a-thin-link-with-repeats.md)).
