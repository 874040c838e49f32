# 435: The audit of raises, buckets, and what the last one left out

**The question.** [The last audit](350-the-audit-after-the-rebuild.md) ran few scenarios, and never saw the times hold. Since then counts of shards can be raised, a node fetches a large state before it joins,
feeds overlap in a move, and timeouts stretch. Do [the promises](../docs/PROMISES.md) hold under faults? The auditor wrote none of that code.

**The answer.** No run found a lost, doubled or misordered entry. One error was wrong, and is fixed (BUG-2360). The one run on a machine that was not overloaded, `tls` on `c239a16a`, kept all of its times. **Many others missed one,** above all the second for a heal.

## What ran

The machine has 32 cores, and was shared with builds and tests, so its load average was 37 or more until the last two runs. Two to four runs went side by side. Data was in memory, so no sync was tested. Nodes were release builds without LTO.
Runs of `main.py` had `--rate 150 --excuse-slow-nodes`. No limit was changed. *Median* is that of appends, whose limit is 75 ms.

| Commit | Run | Acknowledged | Load | Result |
|---|---|--:|---|---|
| `ff20fdc6` | The probes | | 48 to 65 | Passed |
| | `bucket` | 127,666 | 62 to 85 | Passed: heal 0.93 s, wait in a split 0.31 s, failover 0.53 s |
| | `bucket_losses` | 57,542 | 48 to 68 | Passed: heal 0.79 s |
| | `applications_retained` | 283,543 | 53 to 99 | Passed: heal 0.96 s, takeover 3.4 s |
| | All eleven drills | 444,024 | 40 to 142 | Passed |
| | `retention` | 170,699 | 66 to 85 | Late: heal 1.08 s |
| | `tls` | 135,020 | 43 to 72 | Late: heal 1.63 s |
| | `overload`, `isolation` | 70,621 | 40 to 59 | Late: median 105 and 101 ms |
| | `settings` | 141,544 | 107 to 142 | Late: median 137 ms |
| | `restores` | 280,418 | 72 to 131 | Late: heal 1.90 s, median 85 ms |
| | `host_names` | 91,498 | 58 to 138 | Late: heal 1.80 s, backlog 10.7 s, wait in a split 1.25 s, median 178 ms |
| | `slow_link` | 32,348 | 107 to 139 | Late: open path 5.4 s, median 168 ms |
| `a7ebbb50` | Seed 1 | 106,443 | 37 to 56 | Late: heal 1.04 s. Wait in a split 0.35 s, failover 0.07 s, median 14 ms |
| | `catch_up` | 104,026 | 100 to 184 | Passed |
| | `bucket_repairs` | 27,787 | 37 to 66 | Passed |
| | `crowd.py 4` | 81,666 | 71 to 131 | Passed |
| | `hostile_tokens` | 55,119 | 180 to 236 | Late: median 1.6 s |
| | `applications` | 168,200 | 112 to 236 | **Ended** after 8 of 17 faults (BUG-2361). Late: heal 1.98 s, backlog 9.7 s, wait in a split 1.87 s, round a cut 3.4 s, takeover 5.8 s, median 753 ms |
| | `bucket` | 188,590 | 106 to 166 | Late: heal 2.05 s, median 104 ms |
| `c239a16a` | `crowd.py 5` | 84,729 | 116 to 149 | Passed |
| | `catch_up` | 120,440 | 73 to 144 | Passed |
| | `applications` | 173,206 | 94 to 166 | Late: heal 2.35 s, backlog 7.0 s, median 85 ms |
| | `tls` | 148,078 | 28 to 34 | Passed: heal 0.76 s, backlog 1.9 s, wait in a split 0.13 s, failover 0.04 s, median 7 ms |

`bucket`, seed 1 and the last `applications` caught all of their forgeries.

## Raises, and steered groups

`testing/audit/raises.py` is new. Two regions keep raising ten topics, through the ten faults of `crowd.py`, while clients keep their old `Topic`s.
It checks each key's order for pipelines, for two clients that take turns and repeat idempotency keys, and for a named writer that reopens. Rivals count up under guards. Tails of topics and of keys must equal a replay.
One group must do each entry once, another is also moved between regions and told to skip, and a third is reset. A run has 24 to 41 raises and 50,000 to 85,000 entries.

| Commit | Seed | Result |
|---|--:|---|
| `ff20fdc6` | 1 (without steering), 2 | Passed |
| | 3 | The script was wrong: it took the refusal of a raise that a rival had overtaken for a fault. It now accepts that only if the count asked for is no multiple of the present one. |
| `ff20fdc6`, `a7ebbb50` | 3 | **Broken:** a guard got a fatal error for a conflict, three times ([BUG-2360](bug-2360-a-guard-in-a-raise-was-called-a-mistake.md)) |
| `a7ebbb50`, with the client's fix | 3, 4 | Passed |
| `c239a16a` | 3 | Passed |

We spoiled seed 3's record in nine ways, and the checks caught each. Its 250,000 old idempotency keys made nodes fetch a state before joining, but none was written to a file until we added tags. Then 62 were.
Members took over a leaver's feed 27 times in one run.

## Why heals were late

Links are back 0.3 to 0.45 s after a heal, or 0.5 to 0.65 s with TLS. Even the runs that passed took 0.76 to 0.96 s at worst, so any one delay misses the second.

- Seed 1: a restarted node got its links 0.35 s after the others ([BUG-2362](bug-2362-a-node-that-restarted-in-a-split-made-its-heal-late.md)). That does not look like the machine.
- `retention`: east had moved nine lanes in the split, and far was still changing sources 1.1 s after the heal.
- `tls`: deliveries nearly stopped in all three regions, local ones too, from 0.85 to 1.3 s. That is probably the machine.
- The others, at loads of 98 and more, were not traced.

## Not checked

Syncs, the brief's throughput, the backlog of 30 million, the default `--rate`, `moves`, `lost_route`, `--upgraded`, S3 and Kafka's clients. Forced moves of groups, and that a skipped entry is never given.
Raises with a bucket, trims or HTTP. We did not confirm that any run read from another region's trimmed copy, or stretched a timeout.
