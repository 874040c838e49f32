# A hot lane stays, and the others make room

2027-01-08. Status: in use. Code: `control/placement/balance.rs`. Repeat with `cargo test --workspace --test sim a_hot_lane_stays`.

## The problem

With one hot shard, the balancer moved that lane's head within 3 s of its start, on separate machines and on a quiet one. Latency then went from 0.1 s to 3 s.
The best single move is nearly always of the largest lane, since a small difference between its seats outweighs a whole cold lane. But that lane has the least room to make up for a pause.

## The design

A lane with four times the average bytes is *hot*. It is moved to relieve a node only if that node has a second hot lane. In the simulator it now stays, on three nodes and on five, while others move.
That has not been timed on real nodes.

On separate machines, a region of three also kept setting a node aside for a full link, which could only add probes to it. A link's rate is now judged only if there is a spare node.

## Tried

**Weighing heads.** By bytes, a head costs little more than a follower that relays, though it answers every request. So a node that returns may get too few heads.
We added three times a head's received bytes as a third dimension of its load. On four nodes and four shared cores neither version changed a head, and the generator was the limit. That showed nothing, so it was not kept.
It should be tried on a quiet machine, with a head that dies and returns at the peak.

**Not built: frames with priorities.** Separate machines showed that striping must stay: a hot shard got 330,000 appends a second with it, and 140,000 to 220,000 without.
So [280](280-a-link-measures-itself.md)'s reasons for keeping the parts and the widening hold, and frames would only add code.
