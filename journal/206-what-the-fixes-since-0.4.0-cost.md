# What the fixes since 0.4.0 cost the main job

2027-01-08. Status: a measurement. Before is b9943f5b, and after is 2923b447, which has the totals, the signed positions and the new layout.

The job is `testing/workloads/kestrel.toml` cut to fit one machine: three regions of three nodes, a million appends a second for 30 s after 12 s of warm-up, 64 connections, and 1 GiB of retention on tmpfs.
Release builds ran in turn, on 32 cores that ran nothing else. Each cell has the three runs in order.

| | Before | After |
|---|--:|--:|
| Appends a second for each server core | 55,700, 60,000, 56,500 | 57,600, 56,700, 61,400 |
| Append p99, ms | 19, 28, 20 | 23, 22, 26 |
| Atomic append p99, ms | 40, 62, 44 | 47, 42, 54 |
| Local delivery p99, ms | 37, 60, 41 | 44, 39, 50 |
| Remote delivery p99, ms | 167, 223, 178 | 179, 166, 194 |
| A server's peak memory, MiB | 672, 696, 703 | 748, 716, 748 |

Every run carried the whole load, with no violation. The ranges overlap in all but memory, which is about 7% higher and was not traced.

We had expected about 7% less CPU, since [telling every node of each commit cost that much](201-what-the-fixes-since-0.3.0-cost.md#the-release-at-c4280b30) at half this load, and is gone. The median gained 2%.
The totals and the positions that clients now carry may have taken the rest, but nothing was measured alone.
