# A lane's old feeds overlap its new ones

2027-01-08. Status: in use. Code: `ship/{handover,mirror,mirrors}.rs`. Repeat with `cargo test --workspace --test sim -- --include-ignored planned_moves`. Figures are from the simulator.

## The problem

A move stopped a lane's shipping for a round trip of 150 ms, in each direction, and an epoch is admitted only when every lane has it ([BUG-2041](bug-2041-a-drain-delays-remote-entries.md)).
A planned move should cost 50 ms at most.

## The design

The plan was to start the new member's feeds before the move. That needs a second kind of member in the map, which knows what is admitted though it is no replica, and it delays every move.
Ending the old feeds late gives the same overlap, and the controller need not know.

1. A copy that changes a working source keeps the old feed for a second, or until a remote source has overtaken it.
2. A gateway that leaves goes on copying for that second, so the members have something to keep.
3. A source that leaves gets no more local records, so it hands each feed to a member that stays, with credit. The records carry the old feed's number.

| Added to the slowest remote entry, in six runs | At first | Now |
|---|--:|--:|
| A drain | 20 to 165 ms | 25 to 50 ms |
| Moves for balance | 20 to 175 ms | 20 to 40 ms |
| A rolling restart | 20 to 170 ms | 15 to 40 ms |

The three parts were not timed apart, since each direction costs its whole round trip if any is missing.

## Wrong guesses, which the first column shows

- A node that has left a lane is no longer verified (H1), so it refused the next pull and ended the feed. For that second it now ships copies to its own region, as a member would that had yet to hear of the move.
- A neighbour that overtakes the old feed may be living on that same feed. Only a remote source ends the overlap early.
- A new member fetches what is admitted from any neighbour, which may then pull from it. The copy had just grown, so it kept that source for one more tick, and both starved. One move cost just over 50 ms. It now chooses again at the next tick.

## Costs

The moved lanes' records cross twice for up to a second. A feed with a backlog gets no overlap. A gateway takes a second longer to stop.
