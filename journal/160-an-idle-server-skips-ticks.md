# An idle server skips ticks, and its bulk links fall quiet

2027-01-01. Status: in use, and the target is still missed. Code: `crates/protocol/src/server/idle.rs`, `crates/node/src/peer/`. Repeat with
`sennit bench testing/workloads/targets/idle.toml`, and `testing/compare/heartbeats.c` for the control.

## The problem

An idle `dev` cluster used 0.45 core, against 0.30 in version 0.2 and a target of 0.05. Its threads woke 5,600 times a second. A wake-up costs about
80 µs here, since each finds its caches cold, and no function of ours was above 4% of the profile.

## Options

Each row is one run of 4 or 5 s on a 32-core VM (AMD EPYC). Runs of one design may differ by 0.03 core.

| Option | Servers (cores) | Proxies (cores) | Servers' wake-ups a second |
|---|--:|--:|--:|
| Before | 0.34 | 0.105 | 4,600 |
| Skip ticks, and let bulk links fall quiet | 0.23 | 0.078 | 3,000 |
| **And run the engine on the control thread ([161](161-the-engine-moves-between-threads.md))** | 0.15 | 0.063 | 1,900 |
| That, with idle pulls every 200 ms, so that they share the pings' packets | 0.18 | 0.071 | 1,700 |
| That, with one proxy thread in place of four | 0.19 | 0.057 | 2,100 |
| One proxy thread, and the control thread waits 1 ms for more messages | 0.20 | 0.052 | 2,600 |

An idle server has 12 ticks a second in place of 50: those at which a heartbeat or a pull is due. Any work, and any missed heartbeat or answer, brings
back the rest. No interval or timeout changed. `testing/sim/tests/sim/idle.rs` shows that a frozen node is replaced as soon as in a busy region, to within one tick.

An idle bulk link is acknowledged every 9 s in place of every 300 ms. When the control link to the same node stalls, the bulk link is dialled again too.
A fault that kills only an idle bulk connection is therefore found when that is next used, and no longer before.

## Why the target is still missed

The cluster uses 0.21 core. A bare control uses 0.027: twelve processes that exchange as many heartbeats and pings, with no proxy, delay or protocol.
So the machine is not the reason. The proxies alone exceed the target, since each packet costs them a read, a timer and a write. The servers still send an
acknowledgement on each of up to 132 control links every 300 ms, and a pull and its answer for each of about 300 feeds every 250 ms.

One keep-alive for each pair of nodes would remove most of that. It was not built, because only the answer to a pull shows that records were lost, so the
sender would have to detect loss instead.

## Quiet lanes

A quiet lane still writes a record in each epoch. But a node's lanes are told of the epoch in one round, and so share one disk write, and one buffer and socket
write to each peer. In the simulator, 20 appends cost a node 80 fsyncs with 4 lanes, and 80 with 32.

## Wrong guesses

- **That fewer wake-ups would always cost less.** The second wake-up of a burst is cheap, because the caches are warm. Waiting to gather a burst saved nothing.
- **That a bulk link is quiet whenever it has nothing outstanding.** A late acknowledgement on the control link could then close it between two bursts.
- **That a server which has sent nothing for 1.5 s is idle.** It may have a backlog on a thin link. It now counts as busy until its receivers confirm everything.
