# Threads are chosen at start-up

2027-01-08. Status: adopted. It succeeds [92](92-the-engine-sends-until-it-is-busy.md).

## The problem

The engine moved among three threads by its load, and a `sender` thread took over its links when it was busy. So a peer could have two links for one channel, and a move reordered messages. None of that was simulated.
Every arrival also woke the engine, though most could only wait for the next interval, and its thread slept between all rounds.

## What was done

- The engine stays on the thread of the replication links. It sleeps until the server's next deadline, or until an input is as urgent as the server asks.
- A request that has waited is handled as of its arrival. Otherwise its receipt would say that it was just in time, and its client would send ever earlier.
- A network thread pauses before it reads again only if its last two reads were close together.

## The options

Server cores on a quiet 32-core machine, three runs in turn, of 3 to 5 s each. All have [the fixed interval](270-one-interval-for-all-lanes.md), and nothing else of that entry.
The last two columns include the three small changes below.

| Scene | Moving engine | Fixed, clients on their own thread | Fixed, clients on the engine's thread |
|---|--:|--:|--:|
| `main` | 10.8, 12.1, 12.2 | 11.5, 11.6, 11.9 | 10.5 (one run) |
| `main`, append p99 in ms | 12.5, 14.5, 14.7 | 13.7, 13.8, 26.6 | 13.1 |
| `light` | 4.0, 4.0, 4.1 | 4.7, 4.8, 4.9 | |
| `many-nodes`, `trickle` (one run) | 6.7, 2.1 | 7.8, 2.4 | |
| `many-clients` | 4.0, 4.0, 4.0 | 4.3, 4.3, 4.5 | |
| `full-load`, millions acknowledged | 1.8, 1.8, 1.9 | 1.2, 1.4, 1.4 | |

**The change saves no CPU by itself, and it lowers the peak.** The old code, held to one thread, also took 10.5 cores. The guess that wake-ups and sleeps made the p99 was wrong: the engine's thread is 60% busy, and its queue does.
A thread for clients costs four more wake-ups in an interval, at about 60 µs each, so the first 32 clients went back to the engine's thread. The losing design is the commit "node: choose threads at start-up".

The full load needs a cheaper engine, and then probably its clients on another thread. Handing a connection over under load was considered and not built, since a striped stream has sockets, timers and a ticket that belong to its thread.

## Smaller changes

| Change | Evidence, from a busy machine |
|---|---|
| A client thread for each 512 clients, and not each 64 | In `many-clients`, five threads a node took 3.6 cores, two took 2.6, and one took 2.1 at twice the p99. |
| A record says that it has no tombstones, so the engine does not walk a copy's entries | The walk was 2.5% of a profile of 0.4.0. Not separable in a run. **Undone:** see below. |
| An index's postings are gathered in a hash map | The background thread went from 0.2 or 0.3 cores to 0.2. |
| A session's signed position is found with no search | It was the largest item in the generator's profile, and is now a third of the next. The generator's cores did not change. |
| An atomic append counts for 8 KiB more in a client's window | `overload` kept 89% of its peak with no failover, in one run on a starved host. Not compared. |
| A lane's window grows with the disk's fsync time, up to 24 MiB | In that run, `hot-shard-slow-disks` took 99% of what was offered, and the others' p99 was 156 ms. |

A larger window for every disk was rejected: at its limit a hot lane would queue 200 ms in front of the node's other lanes.

## A mistake

The flag for tombstones (06591cec) was added to `Record`'s encoding, in the belief that only messages use that. `a_record_has_the_same_entries` failed, and was changed to pass.
The test was right: a bucket's objects use the same encoding, so every object of 0.3.0 and 0.4.0 read as damaged. The check of their recordings showed it. The flag is gone, and the test is as it was.
A flag in shipping's own message would be safe.

## The data path as a whole

89646199 against 0.4.0 on a quiet 32-core machine, in turn, for 10 s each. 89646199 still had that flag.

| `main` | Server cores | Append p99 | Local delivery | Remote delivery |
|---|--:|--:|--:|--:|
| 0.4.0 | 18.4, 17.8, 18.6 | 16.5, 20.2, 15.7 | 34, 40, 32 | 160, 177, 152 |
| 89646199 | 9.3, 9.5, 9.1 | 13.8, 14.1, 13.4 | 31, 32, 30 | 161, 162, 159 |

The engine's thread has 5.4 of those cores, bulk 1.9 and the log 1.5. The engine's profile is flat: 31% kernel, about 6% allocator, 5% copying and 5% checksums.
In single runs, 2 million a second took 15.7 cores at a p99 of 51 ms, `hot-shard-slow-disks` passed, and `catch-up` took 6.2 s with a longest stall of 2.4 s.

## Not built

| Idea | The most that it could save in `main`, by profile |
|---|---|
| One checksum for a record's frames and its disk item | Checksums take 0.5 cores. Much of that is cache misses, which the next copy would pay instead. |
| Gathered writes where there is no direct I/O | 0.2 cores, and nothing on a disk that has it |
| One request for all of a node's lanes | A client's requests already share a packet. The cost is the outcome that each lane logs and remembers, which one frame would not save. |
