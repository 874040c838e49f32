# 560. Restless programs in several regions

2027-01-09. Status: a measurement. Code: [testing/sim/src/readers](../testing/sim/src/readers/mod.rs).

## The problem

Independent tests of 0.5.0 found four skips that no seed had: BUG-3001, 3021, 3022 and 3027. The restless programs that were then added to one seed in eight run for 2.5 s.
That is less than a group needs to take over, or to expire, and they have no state machine.

## The family

`sennit-sim --family readers` has seeds of its own, so the others keep their schedules. Each runs two or three small regions for most of a simulated minute, in about 2 s.
Regions are split for seconds, nodes crash and pause, and programs are killed and paused. In one seed of three, one region keeps entries for only 12 s.

| Programs | What they do | What is checked |
|---|---|---|
| Four groups | Start at seven kinds of place, in any region. They are moved, forced, reset and run in every region. Members cancel, rewind and die. The topics are raised, and one has lost its copies of the first atomic entries. | Every entry that a plain reader got from a creator's start, or that came later, has a result. One with two is reported, unless the group was reset, ran everywhere or could expire. |
| State machines and named writers | Share a topic that is raised, and trimmed behind snapshots. They drop calls, and open again. | No state has an entry twice, or lacks one that was acknowledged. |
| Readers | Resume, cancel and go on from bookmarks. The topic is raised, trimmed, expired, deleted and made again. | Until one is told that entries are gone, it gets each once. |

## What it finds

Each fix was taken out by itself, and seeds 0 to 17 were run on bf0a2970. All of them pass with the fixes. Any later change moves these numbers.

| Fix | How it was taken out | Seeds that fail |
|---|---|---|
| BUG-3001, a resume before a raise | A bookmark passes a raise though entries were dropped | All but 1, 4 and 10 |
| BUG-3021, rival starts | Places merge by their maximum | 5, 7, 8, 12, 13 and 17 |
| BUG-3022, a group in every region | Other regions' commits count for this one | 1, 2, 8, 9 and 14 to 17 |
| BUG-3027, expired copies | The home is always the lowest shard | 2, 4, 6, 9, 11, 12, 14 and 17 |

Its first 50 seeds found two new skips, [BUG-3721](bug-3721-a-former-home-was-given-anothers-work.md) and [BUG-3722](bug-3722-the-start-of-an-unsettled-proposal-was-dropped.md).
Seed 19 then showed that the second's fix hid repeated work. The other 99 of the first 100 passed, and so did the next 160 once that was mended.

## What it leaves out

It adds and retires no region, deletes no group, and has no group of over 12 members. Disks do not fail.
