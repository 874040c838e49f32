# 961: An agreement's last step goes at once

2027-01-10. Status: in use. Code: `messages/{atomic,urgency}.rs` and `lane/atomic/mod.rs` in `protocol`.

**The problem.** `spikes` missed only its atomic p99, at 22.7 to 22.8 ms against 22 in six runs of six. A batching node keeps its steps of agreement for the interval's turn, and a step wakes nobody.
That is right for a step that must wait for the next record anyway. But after `Finished` only the receipt is left, and that waited for the turn and then for the coordinator's next start.

**The rule.** A commit that releases a `Finished` sends the head's steps at once, and a flag in the message wakes their receiver. An atomic append then takes three intervals and a commit, where it took four intervals.

Each cell is one run of 5 s at the scene's peak, on a quiet 32-core machine: atomic p50 and p99 in ms, and server cores. The trials hurried every step that a commit released.

| | `spikes` | `guards` | Simulated rounds for 100 appends |
|---|---|---|--:|
| Before | 16.6, 23.0; 7.05 | 8.3, 26.6; 8.62 | 90 |
| Sent at the turn, and it wakes the coordinator | 15.8, 21.5; 6.99 | 8.0, 25.6; 10.27 | 94 |
| **Sent at the commit too** | 15.2, 21.2; 6.81 | 8.2, 26.5; 8.98 | 94, and 93 for `Finished` alone |
| And a round 0.4 ms before the start, which sends proposals in time for it | 14.2, 21.1; 7.31 | 8.3, 26.5; 8.90 | 102 |

Equal runs of `guards` took from 8.1 to 9.5 cores, so its CPU says little here.

**What lost** was the round before the start. We guessed that it would save a whole interval. It saved up to 1 ms at the median and next to nothing at p99, by inference because over one append in a hundred comes too late for it. It costs a wake-up in every interval.

**Not built:** to answer at the decision. A receipt promises that every lane has the entry (A5).

**Its cost** is up to one more round for each peer in an interval that ends an agreement, and 2% more messages in the simulator. Nothing stored changes. Only the time of a message does, so raises, trims, erasures, growth, restores, overrules, new regions and quotas are as before.

The test is `an_atomic_append_is_answered_in_the_interval_of_its_last_commit`, and patch 961 puts the wait back.
