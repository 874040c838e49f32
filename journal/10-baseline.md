# Version 0.1.0's speed, as a baseline

2027-01-01. Status: a baseline. [82](82-version-0.2-on-the-model.md) is the next.
Repeat with `testing/compare/brief`.

`b51cae68fda9d068568ebdd5c1cdb8134737269d` is the first commit on which the main job worked from start to finish. No
speed work had been done. Later versions are measured against it.

On a 32-core AMD EPYC virtual machine with one disk, with `testing/compare/brief`, and the workload files of `46eca04` less
the `ramp_up` and `node.threads` settings. The warm-up was 8 s. Times are in milliseconds.

| Workload | Runs | Acknowledged | Append p50 / p99 | Delivery p99 | CPU-s a million | Needless failovers |
|---|---|---|---|---|---|---|
| one-region at 3 M/s | 1 of 5 s | 2.2 M/s, falling behind | 2,982 / 6,685 | 8,585 | 3.0 | 11 |
| kestrel at 1 M/s | 1 of 5 s | 1.0 M/s | 174 / 340 | 6,423 remote | 10.1 | 4 |

The host was busy during those two runs, so they are likely to be worse than the version deserves.
[460](460-the-figures-of-0.2.md) has three runs each at lower rates, beside version 0.2.
