# 737: A lone entry is not held behind one batch

2027-01-10. Status: in use, and not yet timed. Code: `client/src/machine/append/lane_writer.rs`.

**The question.** Single runs on different hosts had `narrow` and `bulky` slower after [720](720-batching-behind-a-node-that-lags.md) to [722](722-clients-move-by-load.md).
So both sides were run in turn on one quiet 32-core machine, for 10 s each.

| Scene | Append p99 in ms, before | After | With one change switched off, in one run |
|---|---|---|---|
| `narrow` | 19.5; 18.2 | 18.4; 18.9 | 20.6 with no moves, and 16.8 with no hold or cut |
| `bulky` | 20.4; 21.6 | **13.9; 15.3** | 22.9 with no moves, and 14.9 with no hold or cut |
| `crowd` | 29.6; 39.2 | **44.3; 53.0** | |
| `medley` | 20.2 | 25.1 | |
| `surge`, in its burst | 84 | 77 | |

So those two had not got slower, and moving clients gains `bulky` a third, for 0.3 to 0.9 cores. But `crowd` had.

**The likely cause.** A client of `crowd` sends a lane about two entries a second. While a hold is on, some in a hundred find the last one unanswered, and wait a second round trip. That is enough to set the p99, and they almost never gain company.
This is by arithmetic: no switch was timed on `crowd`.

**The rule.** While a lane's last batch had one entry, a hold allows two in flight. Once batches have several, it allows one as before.
In 720's script, plain appends went from 34.5 a millisecond to 34.3, in 4% more requests.
