# Long test runs of version 0.2

[TESTING.md](../docs/TESTING.md) has the commands. `04d57a6` is a late build of 0.2. [Entry 101](101-fresh-seeds-for-0.3.md) has the simulator's runs for 0.3.

## Simulation

On `04d57a6`, seeds 0 to 99,999 all pass: 176 simulated hours and 1.37 million faults, in 15 minutes on 24 shared cores.
[The full report](simulated-100000-seeds.txt) counts each fault and each rare branch. Any change to the code changes what
a seed does, and earlier builds of this version failed three, so fresh ranges may find more.

## Model checking

None of the large searches finds a violation on `04d57a6`. The one with a deposed decider had 68 million states before a retry joined the attempt under way; a retry
over another connection still makes a second attempt, which only the simulator covers.

## Broken rules

To see that the searches can fail, fourteen rules were broken one at a time, on an earlier version. All were caught, the last by a
large search and the rest by small ones. The two marked * survived at first, and a search was added for each.

| Broken rule | What was reported |
|---|---|
| A restarted member counts as a witness | two records committed at one index |
| A follower answers before its sync | the same |
| The controller forgets earlier rosters | the same |
| A seal is answered but not obeyed * | the same |
| A head does not wait for its own sync | a replica's commit is not in the log |
| A new head forgets the receipts in its tail | an entry appended twice |
| A decider does not look again for a duplicate | the same |
| An end skips the barrier | a stale end |
| An end does not wait for slots | the same |
| A decider stamps below a slot | an entry behind a reader |
| An outcome closes another slot of its attempt | the same |
| A new decider drops inherited decisions | a decision that never finishes |
| A new participant drops inherited slots | a slot that never closes |
| A decider aborts without committing a record * | an acknowledged entry in only one shard |

## Chaos

`testing/workloads/chaos.toml` ran clean for 64 minutes on `04d57a6`: seeds 41 to 43 and 51 to 55, for eight minutes each. (Three of those were run twice,
because five at once on tmpfs used up the machine's memory.) One commit earlier, CI's three minutes
[found a replay that stopped](bugs.md), so longer runs may find more. Earlier builds had 97 clean minutes, ten of them
[on twelve machines](460-the-figures-of-0.2.md#scale) with real power loss and cuts.

## Fuzzing

On `04d57a6`, `sennit-fuzz --inputs 300000000` tried 300,895,199 inputs with no failure, and 36% of them got past the decoder.
The targets `handshake`, `door` and `http` each had 300,000 inputs with no failure.
