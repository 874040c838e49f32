# The last check of 0.6.0

2027-01-09. Status: a measurement, by an independent test. It ran the programs of 1560a91a, which lack the last changes for BUG-3622, 3782 and 3980.

It recorded runs, and checked the records against 286 promises, whose numbers are those of [532](532-the-promises-on-c9b71d10.md).
**2 were broken, 139 held, and 145 were not judged.** No check found an entry lost, doubled, altered or out of order.

## The runs

All 15 finished, in nine minutes, four at a time on 24 cores. The machine was not quiet: its load average was 44 to 111 on 32 cores, from these runs and from other work.

| Runs | What they do |
|---|---|
| The audit's `faults`, `applications` and `upkeep` | Its load and checks, on four lanes |
| The audit's `raises`, `kafka_clients`, `expiries` and `walk` | One verdict each; the first two with outages |
| Four of `life` | Raises, trims, retention, steered groups, and regions that join and retire, under faults |
| `times` | The promised times, under a light load |
| Three earlier finds | The scripts of BUG-3970 and BUG-3922, which pass, and of BUG-3923 |

In the audit's three runs alone, `nothing_is_lost` had 673,785 chances to fail, and `nothing_is_altered` 5,711,321.

## Broken

**105: a group with a live member keeps its places.** This is BUG-3923, a known issue.
After a split that outlasted `retain_age`, with a failed `group move` early in it, 8 joins outside the group's home were told that it had expired. They came 0.6 to 2.5 s after the heal. The promise's other checks passed.

**14: no append makes a round trip to another region.** The check is that each region's median append takes less than one crossing of a link, 0.075 s.
In `applications`, on about ten saturated cores, the worst median was 0.092 s. It was 0.070 s in `faults`, 0.024 s in `upkeep`, and 0.003 s in `times`.
To find the cause, `applications` was run once more, alone on 24 cores with the same seed. It gave 0.017 s and passed every check. Appends in a split took at most 0.031 s.
So the evidence points to a shortage of processor time, and not to a remote wait. It is counted as broken, as measured.

## Held

1-13, 16, 18-26, 28-31, 33-35, 37, 39-48, 50-53, 60, 62-63, 65-66, 68, 70-71, 73-74, 76-80, 82-83, 85-91, 93-104, 106-107, 109-111, 113, 115, 117-118, 121, 129-133, 135-144, 146-150, 152, 154, 156-157, 163, 166-167, 174-178, 181-182, 201, 209-211, 216, 219, 222, 224-228, 245, 258.

"Held" means that a check had chances to fail in these runs and did not. It may cover only part of a promise, and does not close a known issue.

- The four runs with one verdict each are credited with promises from their descriptions, which is coarser evidence.
- 10 had only small backlogs: at worst 1.7 s of 5.
- 46 was timed with the restart, and allowed 3.5 s: it took 1.7 s. 50 and 51 were allowed 2 s: at worst 1.18 s.
- The other worst times were 0.33 s of 2 for promise 8, 0.90 s of 1 for 48, and 3.8 s of 5 for 100.

## Not judged

15, 17, 27, 32, 36, 38, 49, 54-59, 61, 64, 67, 69, 72, 75, 81, 84, 92, 108, 112, 114, 116, 119-120, 122-128, 134, 145, 151, 153, 155, 158-162, 164-165, 168-173, 179-180, 183-200, 202-208, 212-215, 217-218, 220-221, 223, 229-244, 246-257, 259-286.

## The scripts that first showed the bugs of 0.3.0 to 0.5.0

Of 187, 183 ran, on overloaded cores, and 174 passed. Their controls were not run. Four of 0.3.0's have no verdict, for lack of time. Two more passed once they were run from the right folder. These are the other seven:

| Script | Why |
|---|---|
| A moved Kafka group repeats commits | BUG-3080 is open. |
| librdkafka's default partitioner, and a refused renewal | A fix rightly refuses a step. The project's copies pass. |
| A migration skips an empty partition | It follows the old guide. The project's copy follows the new one, and passes. |
| A new region drops a topic that is kept for ever | `admin found` now needs the restarts first. In that order it passes. |
| A group after a restore | Its first copy of the bucket precedes its topic, whose creation a restore now undoes. The other 13 were exact. |
| Slow host names | Its own proxy ran out of descriptors at a load of 150. It passes at 40. |

## The upgrade, and old data

`upgrade_under_load.py` passed once from 0.5.0, with its SDK and 25,412 acknowledged entries. An independent script's 774 checks passed on the disks and buckets of 0.4.0, and on those of 0.5.0.
