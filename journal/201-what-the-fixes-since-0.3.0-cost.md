# What the fixes since 0.3.0 cost the main job

2027-01-02. Status: a measurement. [The last section](#the-release-at-c4280b30) is of the release. In the first, before is be846a7, and after is 9455c15, which lacks the last few fixes of that day.
Repeat with `sennit bench testing/workloads/kestrel.toml --duration 20 --rate 500000 --dir /dev/shm/kestrel`.

Release builds ran in turn, three times each, on 32 cores that ran nothing else. Each cell is the median, with the range.

| | Before | After |
|---|--:|--:|
| Servers' CPU-seconds for a million appends | 13.3 (13.2 to 16.1) | 12.7 (12.6 to 14.1) |
| Append p99, ms | 8.7 (8.6 to 13.1) | 8.6 (8.5 to 8.9) |
| Atomic append p99, ms | 19.2 (18.9 to 27.8) | 18.7 (18.3 to 19.7) |
| Remote delivery p99, ms | 123 (123 to 146) | 122 (122 to 124) |

The ranges overlap, so this shows no gain either. The job has no bucket, no fault and few writers. It says nothing of the fixes' costs to uploads, to the release of surplus copies, or to lanes with over 4,096 writers.
Each bug's entry lists its costs in availability and in formats.

## Again, at a36fc93c

The same command, in turn with be846a7, three times each. The whole run, with its load generator, took 339 CPU-seconds (338 to 340), against 336 (335 to 429).
In the third second at the full rate, append p99 was 8.7 to 8.8 ms, against 8.8 in the two undisturbed runs of 0.3.0. Its other run was short of processor time.
So the later fixes, with their new fields in receipts and their two small writes a second, cost this job about 1% or less.

## Again, at 2e0de715

Heads now tell every node of each commit ([BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md)). The same command, in turn with be846a7, three times each:

| | Before | After |
|---|--:|--:|
| Servers' CPU-seconds for a million appends | 13.4 (12.7 to 16.3) | 14.2 (14.0 to 14.4) |
| Append p99, ms | 8.8 (8.5 to 12.2) | 8.7 (8.6 to 8.8) |
| Atomic append p99, ms | 19.5 (18.4 to 26.0) | 18.8 (18.7 to 19.3) |
| Remote delivery p99, ms | 123 (122 to 140) | 123 (123 to 123) |

So the servers use about 6% more CPU, or 9% against the two undisturbed runs of 0.3.0. Its first run was slow, which makes the ranges overlap. Latency has not changed.
Those messages are the likely cause, but no fix was measured alone. Each goes to every node, so larger regions will pay more.

## The release, at c4280b30

Clients now pass on signed positions too. The same command, in turn with be846a7, three times each:

| | 0.3.0 | 0.4.0 |
|---|--:|--:|
| Servers' CPU-seconds for a million appends | 12.4 (12.2 to 16.1) | 13.3 (13.0 to 14.4) |
| Append p99, ms | 8.5 (8.4 to 12.1) | 8.6 (8.5 to 8.8) |
| Atomic append p99, ms | 18.2 (18.1 to 26.2) | 18.8 (18.3 to 19.3) |
| Remote delivery p99, ms | 122 (122 to 141) | 123 (122 to 123) |

So 0.4.0's servers use about 7% more CPU. Again the first run of 0.3.0 was slow, which makes the ranges overlap.
