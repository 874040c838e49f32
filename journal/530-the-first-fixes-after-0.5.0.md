# The first fixes after 0.5.0

2027-01-09. Status: a measurement. Each bug has its own file, from BUG-3001 on, and [the list of the time](open-from-earlier-releases.md#from-050-to-060) has what is left.

## Independent tests of 0.5.0

| Part | New finds | What held |
|---|--:|---|
| Atomic appends, guards and keys, with old and empty disks | 8 | 418 rounds of faults, and 280 power cuts, lost and doubled nothing. |
| Java's and Go's Kafka clients, Connect and Streams | 11 | Streams lost no input in 30 unforced moves. |
| S3 buckets that fail | 11 | 16,500 appends and 16 restores, under nine kinds of fault. |

The first also judged records against 286 promises: 93 held, 16 held in part, 45 were broken by new or known bugs, and 132 were not judged.
On quiet cores, dead clients' appends resolved within 0.49 s, and entries flowed 0.82 s after a heal.

## Independent tests of the fixes

Each group of fixes went to a new tester, on real processes. The eight made 37 finds, and 16 of those were regressions, some of which lost data. So a fix that nobody else has run is likely to be wrong.
Their scripts are in `testing/reproductions`.

They also read the fault tests that were changed. `test_expiry.py` had lost its checks of expiry, which were put back. `test_an_idle_producer_goes_on_through_raises` now refreshes its own metadata, since no invented error forces that any more.

## What the fixes cost

8e52cd6e and 97e8eee0 ran in turn on a quiet 32-core AMD EPYC VM: the scenes `main` and `catch-up` with seed 907, and the scene `lz4` of `brokers.py` for 6 s. No scene had a violation. Kafka's records were not checked.
Later fixes, such as those of BUG-3300 to 3305, also touch appends and reads, and have not been timed.

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| Main: thousands of appends a second for each core | 97, 106, 108 | 100, 108, 109 |
| Main: p99 of appends, in ms | 15.8, 12.8, 12.5 | 13.7, 12.2, 12.4 |
| Main: p99 of atomic appends | 33.8, 29.6, 28.8 | 31.7, 27.9, 28.5 |
| Main: p99 of remote delivery | 156, 148, 146 | 152, 145, 146 |
| Catch-up, in seconds | 7.9, 3.6, 3.4 | 3.5, 3.2, 3.3 |
| Catch-up: longest stall, in ms | 84, 69, 66 | 93, 87, 53 |
| Kafka: thousands of records a second for each core | 231, 241, 236 | 246, 245, 228 |
| Kafka: p99, in ms | 18, 18, 18 | 18, 17, 18 |

No cost shows beyond the spread between runs. The changelog lists what the fixes cost in availability.
