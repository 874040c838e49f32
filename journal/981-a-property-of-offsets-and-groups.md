# 981: A property of offsets and groups

2027-01-10. Status: built. Code: `testing/reproductions/restores/offsets_and_groups_through_a_random_history.py`.

## The problem

Two properties came with the fixes of BUG-5301 to 5304. One checks the arithmetic of numberings, with no nodes. The other has real nodes, but no overrule, restore or move. Neither could find a bug between the two.

## The test

Two regions of five and three real nodes go through an overrule, a restore, two recreations, two trims, a raise and two moves, in an order that a seed gives. Before each, both append in a split, and three groups consume and commit.
The overrule loses records whose offsets have been given out. After each event, no offset may name two records, a group must be refused or be given all that it lacks, and 0 must be the beginning.

The simulator has no Kafka port, so this takes real processes, and about four minutes on three busy cores. It runs every night, and CI keeps the two quick ones.

| With the fix taken out | Seed 4 says |
|---|---|
| BUG-5301 | Offset 0 is not the beginning, after the first recreation. |
| BUG-5302 | Offset 2^44 names two records, after the second recreation. |
| BUG-5303 | The merged topic's group skips four records in far, after the second trim. |
| BUG-5304 | That group has lost its commit, after the first recreation. |

## Wrong guesses

- A group that commits 0 was to catch BUG-5301. It did not, since that commit is then found from the beginning. Only a fetch from 0 shows the planted bug.
- The first model blamed a group for records that a trim had taken where it worked, and that the other region kept. It now excuses those.

## What it leaves out

Its groups have no members, accept repeats and lower offsets, and move by force. Only east is overruled, and only partition 0 of each topic has records.
