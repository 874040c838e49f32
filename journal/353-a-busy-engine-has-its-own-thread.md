# A busy engine has its own thread

2027-01-08. Status: in use. It undoes part of [264](264-threads-are-chosen-at-start-up.md). Code: `node/src/engine/threads.rs`.

## The problem

With fixed threads, one region of three nodes took 2 million appends a second, where 0.4.0 takes 3 million. Its engine shared one core with the sockets, which need as much as it does.

## The options

Single runs of 4 s on quiet 32-core machines, with no violation. One region was offered 3 million a second.

| Design | It took | Server cores | `main`'s cores |
|---|--:|--:|--:|
| 0.4.0 | All, at a p99 of 37 ms | 7.6 | 18 |
| The engine shares its thread | 2.0 million | 3.9 | 10.0 |
| It always has its own | | | 11.5 |
| **It has its own while the two take over 0.8 cores** | 2.7; 2.6 | 5.6 | 10.0 |
| And clients always have another | All, at 30 ms | 6.2 | About 1 more |
| It moves, and a busy receiver's waits are not congestion (cb240747) | 2.8 | 5.4 | |
| It moves, with no striping | 2.8 | 5.7 | |
| And no relay, and large messages read in place | All, at 129 ms | 5.4 | |

Only the engine moves, so no link changes its thread and nothing is reordered. That was the old design's fault. In three regions at 2 million a second, two runs had a p99 of 57 and 893 ms, since the whole machine is then full.

## What did not lower `main`'s cost

Runs of one build differ by up to 0.6 cores, and the generator's cores move with them. The switches are in 01a0e1d6, c8d65c13 and cb240747.

| Change | Cores with it | Without it, on that machine |
|---|--:|--:|
| Shipping says that records are originals, so that nobody walks their entries. This is kept. | 9.9, 9.4 | 10.1, 9.9 |
| Three spare segments, and not one | 9.9, 9.4 | 9.6 |
| No striping | 9.8 | 9.9 |
| 4 MiB unsent in a socket, and not 128 KiB | 9.6 | 9.9, 9.4 |
| Those two, no relay, reads in place, and no warm reserve | 9.3, 8.7 | 9.9, 9.4 |
| The same with no atomic appends | 8.4 | |
| No relay | 9.8 | 10.0 |
| No checksum when a frame is sent, and reads in place | 10.0, 10.1 | 10.6, 10.0, 10.0 |
| Fat LTO, whose build takes nine minutes | 10.0, 10.2 | The same |
| An interval of 3 ms and no relay. Append p99 was 11.3 ms, and delivery 26 and 150. | 10.6 | 9.8 |
| A precise timer in the SDK. Append p99 stayed at 14.6 ms. | 9.7, 9.8 | 9.7, 10.0 |

With [361](361-where-the-protocols-time-goes.md)'s two changes as well, three runs in turn took 9.7, 10.0 and 9.7 cores, and 9f7b245e took 9.9, 10.0 and 9.3. **So none of this shows in `main`.**
A profile had put the walk at an eighth of the engine's thread. Its cache misses probably moved to whatever touched those bytes next.

## Other loads, beside 0.4.0

Single runs of 3 s, in turn, of c8d65c13. Each cell is server cores, and append p99 in ms.

| Load | 0.4.0 | Now |
|---|--:|--:|
| 500,000 a second with TLS | 14.9, 14.7 | 9.4, 12.5 |
| 500,000 on a real disk | 11.2, 17.5 | 7.6, 15.0 |
| 300,000 on 20,000 shards | 9.1, 9.5 | 6.5, **16.1** |
| 300,000 in five regions | 20.8, 15.5 | 11.6, 11.7 |
| 20,000 of 10 KB | 18.8, 5.5 | 7.8, **11.8** |
| 200 of 1 MB | 7.9, 9.0 | 6.3, 8.6 |
| 3 a second, so nine appends | 0.6, 1.9 | 0.6, **4.9** |
