# One rule ejects a very slow node, and only bytes move load

2027-01-08. Status: in use. It replaces the lateness of [99](99-slow-nodes-are-set-aside-and-probed.md), the handicaps of [134](134-fewer-and-cheaper-moves.md) and most of
[186](186-a-node-that-is-receiving-is-not-silent.md). Code: `crates/protocol/src/control/health`, `crates/protocol/src/control/placement`.
Repeat with `cargo test --workspace --test sim -- --include-ignored stillness large_entries`. Figures are from the simulator, unless they name real nodes.

## The problem

Heads judged their followers by how long commits took. Load lengthens that as much as sickness does, so healthy nodes lost their lanes under overload.
A slightly late node was given less work, which made others late.

## The design

Each node reports its own sync time, its round trip to its nearest peer, and the rates of [its backlogged links](280-a-link-measures-itself.md). One that takes three times
as long as is usual, and some slack, is set aside, unless its load explains that. A slow node is far from every peer, so the nearest peer names the right end.

A head's complaint remains only for a lane that commits nothing, as when two members cannot reach each other. Balance goes by a minute's bytes, one lane at a time.

## What each step gained

| Step | Before | After |
|---|---|---|
| Deleting handicaps | | None of 699 scripts failed |
| The rule itself | Both of BUG-370's scripts failed | Both pass |
| The failure detector waits twice as long only while it sees a queue | Pairs of large entries at 1 MB/s cost a node its lanes in 7 of 8 seeds | None of 32 |
| A node writes to its disk while a slow message holds up its lanes, and reports as soon as a write has taken `failure_timeout` | A hung disk at 2 MB/s: 1.36 s (1.8 in 0.4.0) | About 1 s |
| A leader that is itself slow hands over the lead, and a receiver that hears others on time is not blamed at once | A link that falls to 0.2 MB/s: up to 12 s (9.8 in 0.4.0) | About 1 s |

## Wrong guesses

- **A link's usual rate as bytes over busy time.** A second with 8 ms of noise outweighs all the others. It is now the median of 16 samples.
- **The median sync as what is usual.** On overloaded disks one node took 99 ms, the next 30 and the median 9, and the first was ejected. It is now the upper quartile,
  since at most a quarter can be ejected anyway. So if more than a quarter are slow, none is.
- **One slow link is its receiver's fault.** With the followers' relay, a slow sender has only one link in use. The end whose other messages queue is blamed.
- **Remembering a backlog for 400 ms.** Small messages that trailed a large one made a healthy link seem slow, after the traffic that excused it had ended.
- **Timing a link on a node that waits for a core.** Twelve real nodes on four busy cores changed heads 111 times in 14 s, mostly for slow links, though the simulator showed none of it.
  A node now reports how late its ticks run, and a link is judged only if both ends are punctual.
- **Counting sent bytes only as they are queued.** A node whose card or CPU was still busy with them looked idle and late. The count now decays over seconds.
- **Probing a node as soon as it is set aside.** The probes took 40% of a thin link while a lane waited for that node to join.
- **Letting the best move always go next.** One lane moved four times in a second. Each now moves once for each imbalance.

## Later

See [370](370-timeouts-stretch-in-a-starved-region.md), [371](371-old-feeds-overlap-new-ones.md) and [372](372-a-hot-lane-stays.md).
