# BUG-395: a catch-up queued seconds of records on a thin link, and restarts wasted them

2027-01-02. Severity: medium. Status: fixed. It had two parts, the repeats and [a stall of local delivery](#the-stall-of-local-delivery). Code: `CreditWindow` in `shipping/receiver.rs`.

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

**Review.** An independent review found that the window also shrank for a delay that was no queue of its own ([BUG-511](bug-511-a-long-round-trip-was-taken-for-a-queue.md)), and that each change of source added to it ([BUG-510](bug-510-detours-filled-a-thin-link-with-repeats.md)).

## The stall of local delivery

**How it showed.** With cards of 3 MB/s, which the load alone half fills, local entries took 1.2 s to reach a local reader during a catch-up.

**Causes.** Class 4 never went below 1 MiB a second, which was more than the links had spare. The first credit was used before any queue could show. And class 3 ran at twice its limit, because a message
of 60 KiB was charged for at most 250 ms of the log, whatever it held.

**Fix.** While a node has a queue of over 5 ms, and class 4 is using under 4 MiB a second, it sends no backlog that is over a second old as class 4 and grants none. Class 3 still ends the catch-up. That rule keeps no state, so a hiccup costs only
its own length. A lane that is taking local entries begins with an eighth of the first credit. A live message holds only what its budget pays for, and a bundle is charged in full.

| Attempt | Longest local delivery, over 5 to 10 seeds |
|---|--:|
| Before | 0.8 to 1.4 s |
| A least rate of 64 KiB a second for what a node receives | 0.8 to 0.9 s |
| Dropping to 16 KiB a second in a long queue, with a small first credit | 0.4 to 0.6 s |
| The pause alone | 0.6 to 0.7 s |
| **The pause, and the smaller first credit** | 0.22 to 0.28 s |

At first the pause and the small credit also held for a feed whose lane had only moved, which delayed remote entries by 0.9 s under load (`moving_lanes_delays_remote_entries_by_one_round_trip`). That was in no release.

**Test.** `a_catch_up_on_full_links_pauses_for_local_delivery` in `testing/sim/tests/sim/limits.rs`, and mutant 595. Of eight seeds, two must take under 0.3 s, and all under 0.6 s.

**Cost.** A catch-up into a busy region takes up to three more round trips to reach its speed. On a node whose appends alone keep a long queue, it goes only a quarter faster than the backlog was written.

**What was left.** Local delivery is still ten times its usual 25 ms for about a second. About one seed in three takes 0.3 to 0.48 s
(`a_catch_up_on_full_links_stalls_local_delivery_in_no_seed`).

The first test allowed 0.3 s in one seed, and passed by that seed's luck, with 0.29 s. The signed positions of [BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md) changed the timing, and it took 0.3 s.
Halving the first credit made it pass again, but only by changing the timing once more, so that was undone:

| | Seeds of 32 that take 0.3 s or more | Longest |
|---|--:|--:|
| Without signed positions | 12 | 0.48 s |
| **With them** | 10 | 0.45 s |
| With them, and half the first credit | 13 | 0.46 s |

The catch-up took about 3.1 s in all three. The fix of BUG-1501 then changed the timing again, and that seed takes 0.28 s. That test was later deleted, since it was only the first seed
of the open bug's. The test above is weaker, and guards only what was fixed.

**Review.** An independent review kept a region's links full with bursts of local appends through a heal. The pause slowed the catch-up, and did not stop it (`a_catch_up_ends_though_local_appends_keep_the_links_full`).

**The rest, 2027-01-08.** On a thin link, a window now holds little more than a round trip, and all 32 seeds stayed under 300 ms ([290](290-a-backlog-starts-at-full-speed.md#thin-links)). After later changes of timing, seed 11 took over 300 ms, so it is rarer, and not gone.
Since then all 32 pass again, with no fix, so that script is an ordinary test.
On cafc2e71, seed 37 took 315 ms. After [the pacer's changes](451-what-new-schedules-showed-of-catch-ups.md), a search from seed 33 on found no miss in 15 minutes of a busy machine.
On the code after [480](480-credit-ahead-of-the-load.md), seeds 1 to 128 took a median of 140 ms and 190 at most, which is well clear of the limit. Which change gave that margin was not traced.
