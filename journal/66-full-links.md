# Retransmissions filled a slow link during a catch-up

2027-01-01. Status: its credit and loss detection are in use, and [88](88-one-scheduler.md) succeeds its throttle. Code: `crates/protocol/src/pull/receiver.rs`.
Repeat with `sennit bench testing/workloads/split.toml`.

**The problem.** On separate machines, flow resumed after 1.4 to 3.2 s and a backlog drained at 16 to 30% of the spare
bandwidth. On links of 30 Mbit/s a catch-up took from 13 to 57 s, and we did not know why.

The simulator has no bandwidth, so we ran nine real nodes on a shared 32-core machine. Linux's `tc` capped what each node
could receive, the emulated links were given TCP's slow start, and for *noisy* runs each node was stopped for some 6 ms in
every 36, and now and then for 100 to 220. Each figure is from one run. Before is `d6ddff3`, and after is `5a842f6`.

| | | Flow resumes | Lag is normal | Append p99, before the split and in the catch-up |
|---|---|---|---|---|
| 150,000 a second, 8 s apart, 80 MB/s a node | before | 0.92 s | 8 s | 9 and 236 ms |
| The cap allows 5.3 s | after | 0.78 s | 8 s | 12 and 41 ms |
| The same, noisy | before | 1.3 s | 9 s | 220 and 291 ms |
| | after | 1.2 s | 9 s | 230 and 241 ms |
| The same, quiet, on four nodes with one killed | before | 0.89 s | 12 s | 7 and 170 ms |
| | after | 0.83 s | 15 s | 7 and 40 ms |
| 15,000 a second, 33 s apart, 30 MB/s (a draft) | before | 2.8 s | 5 s | 13 and 506 ms |
| | after | 0.90 s | 6 s | 12 and 74 ms |
| 12,000 a second, 10 s apart, links of 30 Mbit/s | before | 1.4 s | 5 s | |
| | after | 0.68 s | 7 s | |
| The audit's `catch_up`: its last backlogs | before | | 51 s | |
| | after | | 2.6 s | |

A shortened `testing/workloads/split.toml` was readable after 4.4 s, against 5.3.

**So the gain is in flow, in latency and in never collapsing, and not in the speed of a healthy drain.** That uses about
two thirds of what the cap leaves. This set-up never showed the separate machines' 20%, unless the catch-up gave no way at
all. And on a quiet machine p99 still more than doubles, since only a queue shows where the limit is.

## Four causes

- **Repeats.** Counters showed a thin link full for 30 s while nothing new was stored. Each pull that began again, after
  a false alarm or a change of source, was granted 2 to 8 MiB, and what the last had asked for was still queued. Now
  credit is half a second of what was lately taken. That alone passed the audit, and still collapsed in a simulated test at
  8 Mbit/s: 92 s of sending for 16 s of entries, against 400 before. The cure was to send the word that records have been
  sent *behind* them, so that no queue can raise an alarm.
- **Relays.** At a heal, links come back in any order. Gateways turned to whichever region answered first, both sources
  sent the same records, and some gateways stayed on the relay for ten seconds. Now a heal waits 0.4 s for the origin's
  head, a source that is left is told to stop, and a relay is left as soon as the origin answers.
- **The throttle swung.** It rose by up to half in each tenth of a second, and heard of the harm some three tenths later.
- **Strain fired on noise.** It compared a period's upper quartile with the usual one. It now takes the lower quartile,
  which only a standing queue moves, and allows a share of the usual *slowest* commit, so a noisy machine gets more room.

## Options for the speed

Each row adds to the one above. These are the first run of the table, quiet and noisy.

| | Lag is normal | p99, quiet |
|---|---|---|
| Small steps, in proportion to a lane's pace | 11 and 12 s | 41 ms |
| A fall is followed by a return to the last harmless speed; slower rises | over 14 s | 31 ms |
| Room for noise, and a hiccup only halves the next rise | 10 and 10 s | 43 ms |
| **The lower quartile** (the median gave 9 and 10 s) | 8 and 7 s | 42 ms |
| Lanes that are ahead stop rising, and a follower's strain slows its gateway (`7603d41`) | 9 s. With more noise 13, against 10 | 46 ms |

The last was meant for the tail, in which a few feeds that gave way more than the rest finish alone. It did not help, and
is gone. The tail is most of what is still lost.

## An overloaded disk

Copies could have 2 MiB waiting for the disk, and local records 12. Now each region's may have as much as the local ones.
With `kestrel.toml` offering 1.4 million a second to one disk:

| | Acknowledged | Append p50 | Remote p50 |
|---|---|---|---|
| Before | 1.4 million | 60 ms | 11 s, and growing |
| After | 1.06 million | 2.2 s, held back at the clients | 0.6 s more than that |

This is a choice. A region that cannot store what all regions write now says so, by holding appends back. Before, its
appends looked well while it fell behind without limit.

## Wrong guesses

- **That small backlogs could begin as gently as large ones.** They took 1.4 s, and in the audit the next fault struck
  first. Feeds now begin four times as fast, with twice the credit. The first two runs of the table then took 7 and 9 s,
  with p99s of 70 ms (from 16) and 268, and a plain split on the audit's thin links healed in 0.78 s.
- **That late heals with TLS were the same thing.** Side by side at a load of 40, 10 of 26 heals took over a second
  before and 8 of 28 after, and the worst 2.5 and 2.8 s. They had causes of their own.

## Late heals with TLS

We logged each handshake and pull under the audit's load. The wait for the origin's head was on no path that we traced,
and admission took about a tenth of a second. The time went to dialling.

- **A cut of about a second healed before it was noticed.** Records went on into dead connections, and had to be found
  lost and pulled again: 1.7 s, even with CPU to spare. The wait for silence also grows with the last handshake's
  time, so load made it worse. Now a connection to another region is *doubted* when it has shown no progress for some 0.6 s.
  Messages wait, dialling begins, and the connection is closed only if a new one gets through before it moves.
- **Needless handshakes held up the needed ones.** About 130 links were down, and one heal finished over a thousand
  handshakes. Attempts overlapped until the greeting, and every bulk link then widened to eight connections, backlog or
  not. Now the first handshake to finish ends the others, and only a backlog widens a link.
- **A gateway on a relay turned back only at the greeting.** Now the handshake is enough, which saves a round trip.

Each row is one run of 12 cuts, which is 48 heals: of 0.8, 1.05, 1.3 and 3 s, each both ways and either way alone. That is
harsher than the audit. Rows in a pair ran side by side, on a shared 32-core machine. Before is `4cbe48e`.

| | | Median | 90% | Worst | Over 1 s |
|---|---|--:|--:|--:|--:|
| TLS, load 64 | before | 0.99 s | 3.6 s | 8.6 s | 23 |
| | with only the first and third fixes | 0.83 s | 2.0 s | 2.5 s | 16 |
| TLS, load 62 to 65, beside the simulator | before | 1.09 s | 3.1 s | 6.8 s | 24 |
| | after | 0.70 s | 1.09 s | 1.34 s | 7 |
| No TLS, load 66 to 69 | before | 0.58 s | 0.72 s | 0.74 s | 0 |
| | after | 0.60 s | 0.67 s | 0.93 s | 0 |
| TLS, alone, load 25 | after | 0.58 s | 0.65 s | 0.66 s | 0 |

So there is now a third of a second to spare, and **a machine that is short of CPU can still miss the second.** Without
TLS nothing was gained. In a shortened `testing/workloads/split.toml`, flow resumed after 0.56 s against 0.61, and the backlog took
2.9 s against 2.7, in one run each. That may be the price of widening later.

The larger cause was [found afterwards](68-the-dear-curve.md).

## What the separate machines added

There, one region's lag once grew to 20 s with no fault at all. Reading the throttle with that in mind showed why the 20%
had never appeared on one machine. A feed's speed rose only if it had *run out* of allowance. But it went on earning while it
waited for the disk, so with reads slower than 10 ms it never ran out, and stayed at its first guess. Our logs had been on
tmpfs. Now a feed counts as held back whenever it would have read more (`d4b1b89`).

A unit test shows the flaw and the cure. The machines did not settle it: after 15 s apart at full load, all was readable
after 27 s before, and after 21 and 40 s since. Nor do we know that this was what let the lag grow.
