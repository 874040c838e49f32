# Of ten changes to fault tests, four had made a test weaker

2027-01-02. Status: a review, by someone who wrote none of the changes. Code: the tests below. Repeat with `testing/mutants/run` on the mutants that are named.

A test that is wrong may be replaced only by one that is as strict. For each change we asked what the old test would have caught that the new one would not.

| Commit | The change | As strict? | What we did |
|---|---|---|---|
| 280ab57 | A crowded head gets two bursts, since a client's first is now small. | Yes. The checks are the same, on twice the load. | Nothing |
| 280ab57 | A client's first window is 128 KiB, not 64. The longest probation is 32 s, not 64. | They change the product, and not a test. | The tests of load and balance pass with either value, so nothing pins them. Both are in the documents. |
| 0774a21 | A shipped backlog may be repaired, if the records are empty. | **No.** The old test forbade a fetch of two records that is right, but the new one allowed any number. | It allows one pull, of under 1,000 bytes. |
| a1b597f | Warnings do not count as pages ahead of an answer. | **No.** Mutant 83 survived it: replays are paced, so few pages had been queued. | It waits until all 14 are. Mutant 83 is caught. |
| 6b7298d | Appends are timed to 0.1 ms, not 2 ms. | Yes. Rounding could hide a doubling, or invent one. The p99 goes from 2.2 to 2.5 ms. | Nothing |
| e9fc3df | A full disk must return 64 entries for each MiB that it took. | Yes. The floor of 16 MiB is the same, and the old test counted entries that were refused. | Nothing. Its floor failed by chance, as the old one's did. 7e3d32e has since let the disk refuse appends for a while before it has 16 MiB, which is weaker: see [open.md](open.md). |
| f84459a, 4f4cbd4 | A flood that the links cannot carry in time excuses its region. | **No.** The old check asked the impossible, but the excuse had no bound, so any slowness passed. | It ends after ten times what one hop takes. |
| 26a99d5 | Replays are timed by the bytes of the busiest replica. | **No.** Pages that were sent twice raised the limit. | It also bounds the bytes that are sent. |
| 604cec6 | A script repeats its set-up until compaction has joined two extents. | Yes. Mutant 283 is caught. | Nothing |
| 65cadc9 | The checks of the bucket and of restores | Stricter. Mutant 201 is now caught. | Nothing |

**Floods are rare:** one seed in 480 has both a flood and limited links. So we gave a flood to each of 500 such seeds. With no excuse 13 failed, and with either the old or the bounded one, 1.
In that one a split cut the flood's way, which ended the excuse, and a local append then waited for 0.57 s. It is in [open.md](open.md).

Two more changes came of this, and need a reviewer of their own:

- `known_limit_a_catch_up_on_full_links_stalls_local_delivery` passed by asserting its defect. That half now asserts the right behaviour, and is an open bug.
- `a_page_that_is_slow_to_cross_is_not_asked_for_again` failed for 2 seeds of 30. The simulator's link held a small warning until 16 KiB of the page behind it had crossed too. The link is corrected, and the test is unchanged.
