# Invariants are numbered on one page, and asserted in production

2027-01-01. Status: in use. Code: [PROTOCOL.md](../docs/PROTOCOL.md), `crates/cli/tests/documents/protocol.rs`, and `git grep -E '"[A-Z][0-9]: '`.
Repeat on a release build with
`valgrind --tool=callgrind --toggle-collect='*Server*::advance' --toggle-collect='*Server*::handle' sennit-sim --seed 1`.

**The problem.** Version 0.2 had six assertions in 21,000 lines, and no stated invariant. Later work numbered some, in five entries of this journal and two comments. Only the simulator
checked most of them, so a bug that it had never reached would have gone on to damage a log in silence.

**The choice.** One page states them all, and about 170 assertions cite them by number. They are on in release builds. A node that fails one stops, and its lanes fail over.
Assertions only in tests would cost nothing, but a fault that no test has is the one that matters.

## What is not asserted

A false assertion is an outage, and one in replicated code stops every replica at once. So each must follow from the code of one process, or from what a peer of the same generation has sent.
Several true-looking ones were left out for that reason:

| It seems that | But |
|---|---|
| A lane's generation rises from one map to the next | A node that was excluded can hold a later map than the one from which the controller was formed. The planner asserts it instead. |
| Each admission that a lane adopts covers the last | An operator can overrule the epoch lane. Only its head asserts it. |
| A replica sends nothing beyond its tip | It can read from the bucket what it has yet to hear was committed. |
| A change to a lane's state is well formed | It may come from a disk, which gets an error. The head asserts as it writes. |
| A client's pages are in order | A client must survive any server, and the fuzzer lies to it. |

Many of the rest repeat a condition that nearby code has just tested. They catch an edit that breaks one of the two, and not a mistake in the design.

## The cost

Instructions inside `Server::handle` and `Server::advance`, in millions. The second row has [the diagnostics](158-diagnostics-do-not-change-seeds.md) too. Each seed printed the same in both.

| | Seed 1 | Seed 2 | Seed 4 | Seed 5 |
|---|---|---|---|---|
| Before | 374.2 | 237.6 | 872.6 | 540.1 |
| After | 381.6 | 243.4 | 888.2 | 552.9 |
| More | 2.0% | 2.4% | 1.8% | 2.4% |

That is a share of the state machine alone. It leaves out the kernel, the sockets, the checksums of frames and the disk's threads, which take [most of a server's CPU](11-rounds.md).
No assertion looks at a batch's entries, and seeds have small batches, so the share falls as the load rises.

With the assertions on, seeds 0 to 2,999 pass, and so do the quick model searches and 3 million fuzzed inputs. None has fired on the sound code.
