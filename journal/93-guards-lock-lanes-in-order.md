# Conditional appends lock their lanes in order, and lanes remember tags in a queue

2027-01-01. Status: adopted, and since [715](715-guards-lock-all-lanes-at-once.md) the order is only for an append that finds a tag busy. Code: `crates/protocol/src/lane/atomic/guards.rs`, `crates/protocol/src/state/tags.rs`,
`crates/client/src/machine/append/conditions.rs`. Repeat with `cargo test -p sennit-protocol -- conditional guards`, and
`sennit bench` on `testing/workloads/targets/conditional.toml` and `conditional-one-tag.toml`.

## The problem

In a first application, three clients read, checked and appended, and took a balance from 100 to -200. The design gave three rules.
A participant applies them as it reserves, and the coordinator as it decides:

1. If an open reservation writes a tag that this append guards, wait or retry.
2. If an open reservation guards a tag that this append writes, wait or retry.
3. If the tag's last stamp is above `since`, or an evicted one is, refuse.

Its model had no failover and did not check liveness. So it left open whether to wait or to retry, and how tags are kept.

## Waiting

Two transfers over the same accounts can each reserve in the lane that decides the other. If both then wait, they deadlock.
We chose by argument, and built only the third of these.

| Option | Its cost |
|---|---|
| Abort, and retry after a random delay | Every retry commits and aborts reservations, and the delay is a new constant. Equal timings livelock. |
| Wait-die, by age | It is free of deadlock, but the younger still aborts and must be told when to return. |
| **Take tagged lanes in ascending order** | One more commit for each tagged lane beyond two. Nothing aborts, and there is no timer. |

The coordinator checks last, so the client sends the append to its highest tagged lane. A keyed append must go to its key's lane. If that
has tags and is not the highest, it reserves in its own lane as any participant would. Lanes without tags are asked at once.

Waiters are served in order of arrival, and a newcomer waits behind those that it conflicts with. Without that, an owner whose guarded
appends overlap would hold the lock for ever, and starve the very entry that is to fence it.

A long queue drains at once. When a winner commits, rule 3 refuses everyone who guarded its tag, wherever they stand in the queue.

## Remembering tags

Replicas keep a queue of the last 65,536 `(tag, stamp)` pairs, and only the head indexes it. A follower does no lookup, a checkpoint sorts
nothing, and eviction never pauses. The price is that one hot tag pushes out the others, which costs only readers that are far behind.

The design kept one newest evicted stamp. We keep one **for each shard**. A bookmark holds the last entry that was delivered, so on a
quiet shard it never advances, and a mark for the whole lane would leave its guards stale for ever.

Our first reading of rule 3 looked at the evicted stamp only if the tag was missing. That is unsound here. Atomic entries are logged out
of stamp order, so a tag can be evicted under stamp 10 and then logged again under 7. Both are always checked.

## Figures

Six nodes on a 32-core VM (AMD EPYC), with default settings and logs on tmpfs, in three runs of 6 to 9 s.

| | Target | Measured |
|---|---|---|
| 100,000 a second that never conflict: p50 (ms) | | 6.2, 5.9, 6.4 |
| The same: p99 (ms) | 25 | 25.7, 25.9, 26.0 |
| The same: server cores | | 3.7, 3.6, 3.8 |
| 100 clients on one tag in two lanes: winners a second | steady | 83, 75, 76 |
| The same: longest gap between winners (ms) | | 25, 30, 24 |

The p99 misses by a millisecond. It belongs to the tenth of the appends that have tags on three shards, and so take four commits. [146](146-atomic-appends-fill-a-batch-interval.md) closes the gap.
Each winner costs about 65 refusals, since every loser reads and tries again at once.

## How it is checked

The model checker runs the real server with failovers, and requires every append to end. One simulator seed in eight races for tags. The
history checker has promise 11. Patches 75 to 77 in `testing/mutants/` leave out rule 1, rule 2 and the eviction check. Patch 78 has a new head forget
the tags, and 79 lets a key's lane check out of turn.

The model checker missed rule 1 at first. No time passes in it, so the guarded entry tied with the reserved one, and sorted below it. That
search now has a plain append between the two.

The simulator's first run failed 10 seeds of 400, because the checker expected a session's tagged appends to one shard to keep their order.
They take the atomic path, so like keyed ones they do not. The promises now say so.
