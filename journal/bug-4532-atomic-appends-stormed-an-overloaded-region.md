# BUG-4532: atomic appends stormed an overloaded region with retries

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** [The first seeds with overload](783-overload-in-the-seeds.md) found it. Of 32 in which every append was atomic, nine had a storm. In the worst, 36,000 appends took 61,000 requests. None failed.

**Causes.** [A client cut its window](720-batching-behind-a-node-that-lags.md) only when a receipt told it of the lag. An atomic append's receipt comes after several rounds, and each was longer than the last.
And once the queue had drained, every window grew by two appends in a round trip. Hundreds did so together, which made a second queue, longer than the timeouts.

**Fix.** A node that lags by 32 ms says so as the 4th, 8th or 16th append of a window arrives, and so on. A window that has been cut for a lag grows by half an append.

| Code | Seeds with a storm, of 32 | `overload.rs`: atomic appends a millisecond | Conditional |
|---|--:|--:|--:|
| Before | 9 | 10.1 | 11.0 |
| Every append is told as it arrives | 1 | 8.6 | 8.5 |
| **Few are told, and windows grow slowly** | 0 | 9.9 | 11.9 |

The middle row's messages cost more than they saved. The last row's two changes were not run apart, and no real cluster has timed them.

**Test.** The seeds of `overload.rs`, such as 646 and 1030.
