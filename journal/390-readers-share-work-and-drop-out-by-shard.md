# Readers share their work by token, and drop out by shard

2027-01-08. Status: in use, but for three changes that [445](445-why-the-readers-changes-failed-two-scripts.md) took out. Code: `protocol/src/serve/`, `client/src/machine/subscriptions/`, `node/src/shared/read_pace.rs`, `storage/src/cache.rs`.

**Four scripts failed with it at first:** `a_catch_up_delays_no_local_delivery_…`, `so_do_moves_for_balance`, and two of `large_entries`, which were not checked without it.

| With all of it, on a quiet 32-core machine | p99, ms | Earlier, on older code | Target |
|---|--:|--:|--:|
| `polls` | 22.4 | 27 | 25 |
| 5,000 polls a second | 31.6 | 91 | 25 |
| `tails`, on 5.1 cores | 41 | 41 | 40 |
| 15,000 narrow tails | 112 | 122 | 40 |

The narrow tails open after the warm-up, so their start is in that figure. The figures below are the simulator's counts, or come from a heavily loaded machine.

## A flood of small reads (BUG-384)

The bug's script still offered version 4 of the client's protocol. Nodes refused it, so it had become a flood of TLS handshakes. It now demands that the flood is answered.

- A flood was free on a node that had seen no other token's append for 100 ms, so it became free by slowing its victim. That is now 10 s, and it is never free.
- Subscriptions have an allowance, and tokens share a node's updates by max-min fairness.
- A token that has spent its allowance may have 4,096 reads waiting, and its sockets are read in batches.

| Share of its appends that another token kept, one run each | Reads, reconnecting | Reads, awaited | Subscriptions |
|---|--:|--:|--:|
| Before | 8% | 6% | 38% |
| After, on a less loaded machine | 14% | 31% | 45% |

**The target of 80% is missed.** In those runs the flood shared two cores with the cluster. In a profile of the first kind both were full: the flooding script had 40%, the protocol's threads 42% with no hot spot, and handshakes 5%.
The script now floods from a third core, and has not been run that way. A node still takes in and answers 20,000 reads a second from a token that it refuses. The next step is to stop reading that token's sockets meanwhile.

## Tails and polls

| Change | What it gains by itself |
|---|---|
| A chunk that does not fit the window drops its shard, and not its stream | In the script, readers of other shards make no read of their own. |
| A reader forgets when it began to wait for shared admissions, once it no longer waits | A stale time could keep it reading them for itself: 186 reads a second in that script, and now none. |
| A narrow tail is not woken for remote entries that are not yet admitted | 160 to 118 wake-ups for 100 entries, and 50 to 41 updates |
| A subscribed reader's old alarm is cleared | About 170 to 160 wake-ups |
| A heap of timers for a client's calls | The scan that it replaces was 44% of the SDK's time among overloaded polls. Not timed since. |
| `needs_disk` no longer builds a page; each block's admissions are kept side by side; a feed outlasts a change of route | Not measured |

Two guesses at the extra wake-ups were wrong, and both changes were left in. An idle reader no longer follows admissions, which left the count at 160. A node sends a remote record only once its own lane has logged
the admission, and the count was 170 with that. The cause was that the record which closes an admitted epoch has the entries of the next.

In the simulator a poll makes 8.3 requests, and takes 2.3 ms at the median and 15 ms at p99. So the 91 ms of [5,000 a second](300-a-short-read-takes-one-page.md) is not in its round trips.
