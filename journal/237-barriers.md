# A barrier gives causal order to clients that carry no context

**The problem.** A Kafka application consumes through one broker and produces through another. In a trial gateway, 6 of 480 effects preceded their causes after failovers.

Everything that a region has acknowledged or delivered is at or below some lane's clock. So a barrier asks each lane for `End`, and the answers raise the client's `after`.

| Option | Why not, or why |
|---|---|
| Open an epoch for each barrier | It needs one lane only, but costs a commit, a record in every lane, and up to 10 ms. |
| Ask every lane | It writes nothing, but one lane's failover would stall every producer. |
| **Ask every lane, and open an epoch if one is down or takes 20 ms** | Each covers the other's weakness. |

`OpenEpoch` names the epoch that the client saw, and has no answer. So the head keeps no list of waiters, and many clients' requests open one epoch.

Callers who come while a barrier runs share the next, since the running one may have asked a lane before their cause was committed. The client's machine drives both. With an async mutex, a caller that stopped
polling would have held up all the others.

Ticks follow time, so a missing barrier rarely shows. The script puts one lane's clock 25 ms ahead with 393,216 entries, and holds the epoch open. Without a barrier the effect is then read first in another region.
