# 262: An independent check of groups

2027-01-08. Status: in use. Code: `crates/client/src/machine/group/home.rs`, `crates/client/src/machine/group/takeover.rs`, `crates/client/src/machine/group/forks.rs`.

## A new group is proposed

[Journal 230](230-a-group-works-in-one-region.md) let creation wait for nobody. So a worker that was rolled out to three healthy regions paid its backlog three times
([BUG-1880](bug-1880-regions-that-created-a-group-at-once-all-worked.md)). These were reasoned about, and the last was built.

| Option | Cost |
|---|---|
| The first member waits a fixed time | Wrong whenever a link is slower than that. |
| One round trip, and the first region in the cluster file wins | Unsafe. A region can propose just after it admitted a rival's proposal, since a guard sees only local entries. The rival has then heard nothing, and settles. |
| Creation is an ordinary request | 2.2 s and two round trips for every new group, and none could be created in a split. |
| **One round trip, and a rival turns the proposal into a request** | The lease is waited out only in a race. |

A proposal is a request that awaits nobody yet, so the merging of claims and their encoding are unchanged.
In a split the first member waits 1 s, since a cluster that has just started looks the same. A region that is in reach but silent gets 10 s.
If a split falls between the two halves of a race, the group waits for the link or for `move --force`, as any move does.

## Repeats count from where two regions parted

For BUG-1885 these were reasoned about, and the last was built.

| Option | Cost |
|---|---|
| A place for each region that the group was forced away from | Wrong when both sides of a split force it: the loser's place is then that of its own move. |
| A list of forced moves, each with the regions that know of it | A standby logs no plan, so nobody learns what it knows. And a home can know of a rival's move before it has that rival's commits. |
| **A tree of creations and forced moves, and the branch that each region was last on** | A plan has up to four sets of places more, where it had one. Past that, a range begins at the beginning, which hides nothing. |

Work is now named even while the winner is only a request, and a later split no longer replaces an earlier one's ranges.
The first version took a region that worked under a claim for every region to be on its old branch, and so named the commits that crossed an ordinary move.

## What was tried, fix by fix

| Fix | Tried | Found |
|---|---|---|
| BUG-1604, creation | One worker started in three regions at once: in the simulator at six gaps, and on a real cluster from the command line, HTTP and Python. Two regions with a third cut off. Two different starts. | BUG-1880 and [1883](bug-1883-a-losing-creators-start-skipped-entries.md). After their fixes, one region did all 60, 60 and 50,060 orders. |
| BUG-1604, moves | The existing scripts, 20 seeds and process test of standing by, takeover, force, every region and retirement. A takeover, and a second force, before the heal. | What is named was wrong in three ways: [1884](bug-1884-a-takeover-hid-what-a-forced-move-repeated.md), and [1885](bug-1885-a-second-forced-move-hides-repeats.md) and [1886](bug-1886-the-repeats-that-are-named-reach-back-to-the-start.md). Groups that 0.4.0 stored were only read about, not run. |
| BUG-349 | Its scripts, and a member that names the other order. | Nothing. |
| BUG-1606 | Every byte that a reader of the group's log is sent. Results committed over HTTP, with the log read in three regions. | Nothing. No response carries a record's changes. The decision's copy is still on disk. |
| BUG-1608 | A lag of 50,000 in three regions. Atomic entries. The alert, with the lag on each side of a split. | [1881](bug-1881-a-long-lag-counted-atomic-entries-differently.md) and [1882](bug-1882-the-lag-alert-missed-a-home-that-was-cut-off.md). |
| BUG-1609 | `--from beginning`, `end` and `oldest`, and `--last`; after a deletion; in three regions at once. | The loser of a race was not told (BUG-1883). |

The tests that those fixes changed are as strict as before. They ask for `per-key`, or force a move, to get what used to be the default, and keep their assertions. The audit's changes were read, and not run.

A wrong guess: the first script for BUG-1884 had no backlog when the split began, and showed nothing.

`regions_agree_whatever_order_they_hear_claims_in` failed before any of this. The winner is the same in every order, but a request also awaits a region that lost to a settled claim, if it hears of that one late.
That is harmless, and to remember all such regions would make every move wait for every former home. So the test now allows that one difference.

## A second reader's verdicts on the tests that this check changed

| Test | Verdict |
|---|---|
| `an_atomic_entry_does_not_come_again_from_a_shard_that_is_behind_its_home` | As strict. A lag of 2 is the rule of BUG-1881, and the assertion on delivery is unchanged. |
| `heal_and_assert_that_repeats_are_named` | Right. The promise is about all that is named, and later orders must now be absent from every range. |
| `test_bad_input.py` | It is as in 0.4.0. |
| `regions_agree_whatever_order_they_hear_claims_in` | Weaker, but only by what was never needed. The code stays. |

The last is an argument, and no model was checked. Regions still agree on the term, the home and the stage. They differ only on whether a request awaits a region that lost to a settled claim.

- **They cannot both work because of it.** Who may work does not depend on the awaited set. That set matters only if the region left out can still commit. If the claim that beat it was settled by round trips,
  those either fenced it, or its own round trips bring it that claim before it can settle. If the claim was forced, or created in a split, two regions could work already, and that is named.
- **They cannot both wait because of it.** Only the request's home acts on the set, from its own view, and starts its round trips again when that grows. Nodes answer a round trip, and not members,
  so no region waits for another to agree. At worst the home awaits one more region. If that is cut off, the move waits for the link, its retirement or `--force`, as any move does.
