# 520: The last audit of 0.5.0

**The question.** Do the promises still hold after the speed work and the fixes since [the last audit](466-the-audit-of-kafka-and-power-cuts.md)? The auditor wrote none of Sennit.

**The answer.** Nothing acknowledged was lost or doubled. `kafka_clients` found a stall ([BUG-2780](bug-2780-readers-of-evicted-entries-starved-each-other.md)), and one wrong order that we could not trace.

## What we added

Lines 166 to 173 of [the list](../testing/audit/PROMISES.md) are new, and no older line was reworded. No check or limit was changed.

Two drills add a region after trims, while the region that keeps the most is frozen. Both fail on `a9c94f46`, by BUG-2651. Their first drafts did not show that bug, so they now compact within seconds and freeze that region before the founding.
One draft failed by our mistake: it demanded "trimmed", although the new region may get all of the entries.

## The wrong order

A `per-key` group committed 19 payments before their orders, which had the same keys. The manual allows that if [a Kafka producer runs through a raise](../docs/KAFKA.md#keys), as this script's do. The check makes no such exception, and we left it so.

By its number, the one record that the output names was sent within seconds of both topics' raises from one shard to two, and its key moves in that raise. That is all of the evidence, since the entries were lost with our S3 server's memory when the run ended.
Six short runs with seven or eight raises each, two of them with slow members, each put 214 to 451 records on their keys' old shards. None had a wrong order. So **a fault in the group, such as in a forced move, is not ruled out.**

## The runs

The machine has 32 cores, and was shared with builds and tests. Data was in memory. *Median* is that of appends, whose limit is 75 ms. A heal's limit is 1 s.
Seed 40 had eight cores for up to three runs at once, and `--rate 200`. Seed 41 had 16 cores for two, and `--rate 300`. Both excused slow nodes. Seed 42 had 16 cores and the defaults.

| Commit | Run | Load | Acknowledged | Result |
|---|---|---|--:|---|
| `a9c94f46` | `kafka_clients` 40 | 30 to 80 | | **Stalled,** and we ended it (BUG-2780) |
| | `overload` 42 | 18 to 32 | 83,302 | Late: median 170 ms. This run had the newer Python client. |
| `f759d8a1` | The two new drills, `new_region` and `expiries`, all 40 | 31 to 71 | 200,171 | Passed |
| | `kafka_clients` 40, twice | 53 to 108 | 291,830 | **Stalled** (BUG-2780) |
| | The same, alone on its cores, to read its metrics | 69 to 81 | 138,807 | Passed, though two groups got nothing for 85 s |
| | `settings` 40 | 63 to 108 | 164,005 | Late: median 121 ms |
| | `moves` 40 | 50 to 69 | 130,722 | Late: heal 1.81 s |
| | `many_writers` 40 | 31 to 58 | 121,420 | Late: an append took 0.94 s without a fault. A node was taken for silent in that stretch. |
| `419f8a18` | The probes; `crowd` and `raises` with power cuts, `walk`, `catch_up`, `new_region` and the two new drills, all 41 | 43 to 161 | 430,000 | Passed |
| | `tls` 41 | 56 to 99 | 179,760 | Late: heal 1.29 s |
| | `overload` 41 | 46 to 51 | 40,840 | Late: median 142 ms |
| | `kafka_clients` 40, on 16 cores | 44 to 161 | 146,898 | **Broken:** the wrong order, and a new group got nothing in 55 s |
| | Seed 42 | 27 to 40 | 248,193 | Passed: heal 0.81 s, backlog 1.13 s, median 37 ms. It caught all 26 forgeries. |
| | `overload` 42 | 44 to 53 | 73,373 | Late: median 130 ms |
| | `many_writers` 42 | 18 to 40 | 106,860 | Passed: no append took over 0.13 s without a fault |
| | `tls` 42 | 28 to 41 | 344,075 | Passed: heal 0.95 s, backlog 1.61 s, median 41 ms |

## Not checked

The other scenarios and drills, and lines 171 to 173. `overload`, `moves` and `settings` on a quiet machine. Kafka's clients other than librdkafka, an upgrade, and a real disk or S3 server.
