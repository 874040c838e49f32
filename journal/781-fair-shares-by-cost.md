# 781: Fair shares by cost

2027-01-10. Status: in use. Code: `fair_lock.rs` and `turns.rs` in `gateway`, and `wire/src/{fair_queue,token_bucket}.rs`.

**The problem.** A gateway's thread went round its connections, whatever each cost and whoever owned it ([BUG-3800](bug-3800-a-tokens-connections-held-a-gateways-thread.md), [BUG-4531](bug-4531-compressed-batches-held-up-other-producers.md)).

**The design.** Tokens take turns of 5 ms, on HTTP's and Kafka's threads. A connection that finds its token's turn over joins a fair queue, at the cost of its last few stretches of work, as the clock measured them.
So a cheap connection overtakes its token's costly ones. A [quota](780-quotas.md) has the same queue, by bytes. It is the one that already ordered a connection's pages.

| One run each, in a debug build | Before | After |
|---|--:|--:|
| Costly answers to one token's 200 connections, for which another's append waits | Over 50 | 8 to 11 |
| Records of eight large compressed batches, of 2,400, for which one small record waits | 1,801 | 241 |

**Why turns broke Kafka's port last time** ([BUG-3802](bug-3802-a-busy-woken-node-appended-old-requests.md)) is now traced, by reading. A connection may not move to another thread within a second of any stall. Only a *long* stall lasted until every connection had run.
Without turns, the busy thread stalled again at once, which hid that. With them, a connection that waited over a second for its turn could take an old request to a thread that knew of no stall. Now both kinds of stall last that long.

**The SDK's waiters** for room were woken in the order in which they had begun to wait. The first took the room, and was the first to wait again. They now rotate.

**One token bucket.** The pacer, the readers' allowances, the pace of reads and quotas use `wire`'s. The striper and the readers' turns keep their own few lines, since other rounding would give every seed a new schedule.

**Not built:** deficit round robin in the inbox and at each head, and `Crowded` only for clients above their share. Tokens already take turns for the inbox's permits, by a cost in bytes.
