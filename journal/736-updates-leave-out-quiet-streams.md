# 736: Updates leave out quiet streams

2027-01-10. Status: in use. Code: `wire/src/subscription.rs`, `protocol/src/serve/subscriptions/subscriber.rs`, `client/src/machine/subscriptions/`.

**The problem.** An update had the whole state of every stream that had grown. For a tail of nine shards in four regions that was 25 streams, of which 0.9 had entries.
And a client asked for a watch once in three updates.

## The design

| A stream that has nothing for the subscriber | Is sent as |
|---|---|
| Remote, and it has closed all that is admitted | Nothing. The update has one epoch for each origin. |
| Remote, and behind that | Its whole state, and its name in `behind` |
| Local | Its lane, index and clock |
| The local one with the highest clock, unless one with entries has that | Its whole state. So the client has seen every clock, fence, split and region that a quiet lane has. |
| With a new generation or fence, or an open reservation on a wanted shard | Its whole state |

**One watermark for all local streams was not built.** It would be the lowest, so one stalled lane would hold up the client's readers of other lanes.
And a cursor would pass records without knowing which, so a lane that lost them to an overrule could not tell it so. The index costs a few bytes.

**A node sends the watermarks that entries need.** It knows the newest stamp that it has sent, and whether each of the subscriber's lanes has passed that. If not, the update says that another will follow, and the client does not ask.
Only a client that has had a watch within a second gets this, since one whose readers merge nothing would gain only updates.

## What each gains

In the simulator, with 16 lanes, 4,000 shards and a client for each tail. Figures are for each second, and each row adds to the one before.

| 300 tails of nine shards, four regions, 20,700 deliveries | Updates | Whole states in each | MB, of which 3.0 are entries | `Subscribe` | Local delivery p50; p99 in ms |
|---|--:|--:|--:|--:|---|
| Before | 22,400 | 24.9 | 26.0 | 7,300 | 17.6; 29.2 |
| Quiet streams left out | 22,400 | 1.9 | 6.9 | 7,300 | 17.6; 29.2 |
| Watermarks unasked | 23,000 | 1.8 | 7.0 | 2,500 | 17.5; 26.8 |

Those nodes are at their budget of updates. These are not:

| 60 tails of three shards, three regions, 410 deliveries | Updates | MB | `Subscribe` | Local delivery |
|---|--:|--:|--:|---|
| Before | 2,700 | 0.61 | 427 | 13.1; 21.4 |
| Quiet streams left out | 2,700 | 0.30 | 427 | 13.1; 21.4 |
| Watermarks unasked | 2,650 | 0.30 | 115 | 13.2; 21.4 |

In one profile of the first scene on each side, lightly optimised and with no encoding, leaving streams out took the node's `send_update` from 2.5% of the samples to 1.6%, and the SDK's `handle_update` from 6.1% to 3.1%.

**A first form did not count a wait for a promised update as a need,** so watches stayed short. That halved the updates of the second scene, to 1,400.
But a client with a hundred tails then made 5 requests for a hundred entries in place of 1, and was woken 183 times in place of 153.

With that form and [735](735-a-poll-takes-two-round-trips.md), on a quiet 32-core machine, one run of 8 s on each side:

| Scene | Server cores | Generator's cores | Tails' p50 and p99 in ms |
|---|---|---|---|
| `narrow` | 13.1; 12.4 | 8.2; 7.8 | 19.5 and 41; 17.3 and 40 |
| `narrow-tails` | 9.4; 8.7 | 7.7; 7.1 | 14.2 and 130; 13.5 and 103 |

## What is left

- **A reader still visits each of its cursors** when it wakes, and that stayed at 7.5%. To end that, the merge would need one watermark for each origin in place of one for each cursor.
- **An update is still budgeted at 125 µs.** The server's state machine is told nothing of its CPU time. A prototype with 30 µs sent half as many again, for 2 ms at the median, and was among the changes that made `narrow` slower.
