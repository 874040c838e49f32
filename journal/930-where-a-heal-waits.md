# 930: Where a heal waits

2027-01-10. Status: a measurement. [931](931-a-backlog-moves-to-an-idle-holder.md) has the remedy. The probes and switches are in the commit "apparatus: probes and switches for a heal between machines".

A backlog of 23 million took 40 s on 27 servers under live load. Its gauge said that entries waited "for their source" 88% of the time, and that word covers the link, the window and the source's own pacer.
So a probe now notes, at each tick, why each feed that has a backlog is not sending.

## On one machine

Three regions of four nodes ran on six shared cores, each in a network namespace with a card of 20 MB/s, with the kernel's TCP and 150 ms between regions. The load was 36,000 a second with Zipf 0.99, and went on through a split of 14 s.
The limit is the bare control's, which now has a heal: the same bytes, evenly spread, to three disks and a reader, beside its own live load. These are single runs, with no violation, while the host withheld 2 to 6 of 32 cores.

| 340,000 entries | Stored: half/90%/last, s | Read, s | Feeds waited for | Append p99, ms | Local delivery p99, ms |
|---|--:|--:|---|--:|--:|
| The bare control | 4.6/5.5/5.6 | 5.6 | | 564 | 631 |
| As it is | Over 15.5 to be level | 10.5 | A pacer 79%, credit or the link 19% | 639 | 1,294 |
| No pacer | 8.5/8.5/8.5 | 8.9 | Credit or the link 92% | 2,556 | 4,014 |

So "the source" is mostly the source's pacer, which sat at its floor while the cards were half idle. But these cores were so short that appends had a p99 of 150 to 330 ms before the heal.

## The question for separate machines

Journals 800 and 880 ran on 32 cores, where no pacer ever cuts. One machine cannot say what the pacer's signal looks like where a node's network costs its own cores. **On 27 servers under live load, is it the pacer, the hottest pair or a window, and what does the bare control need there?**
Three sites of nine four-core servers and three generators are the smallest that have shown the 40 s.

A second series asks what only those machines can say of the remedy: **does moving a backlog to an idle holder shorten the heal, and is it worth letting it cross twice?**
A third asks whether **the code as it lands heals the 23 million within twice the control's time,** and whether a split of three times a share now ends by itself (BUG-5401).

The three series took 149 core-hours.

## On 27 servers

The sites were 150 ms apart, with no TLS. The load was 700,000 a second with Zipf 0.99, every region read everything, and that went on through the heal. Payloads were random, and backlogs were read from disk.
Each run had a new cluster, 10 s old at the cut. Each series had other VMs, whose hosts withheld 0.3 cores from the average server and up to 2.5. **Compare only within a series.** No run whose parts all finished had a violation.

These are the first series' single runs. *Level* is when a node's copies were last over 1.5 s old, so it counts what was written during the heal too.

| 14 million | Read, s | Level: half/90%/last, s | Feeds between regions waited for | Feeds round a ring waited for | Local delivery p99, ms |
|---|--:|--:|---|---|--:|
| The bare control, under its load | 10.7 | Stored: 6.3/9.6/10.7 | | | 147 to 2,552, by generator |
| As it was | 16.2 | 20.5/22.5/22.5 | **Their own pacer 42%,** credit or the link 37%, the receiver's pacer 10%, the disk 9% | **Their own pacer 81%,** credit 12% | 647 |
| No pacer | 13.3 | 13.0/20.5/20.5 | Credit or the link 83%, the disk 13% | Credit or the link 82% | 1,147 |
| A pacer that ignores 20 ms | 20.2 | 14.5/25.5/25.5 | Credit or the link 74%, their own pacer 15% | Their own pacer 63% | 1,835 |
| That, eight connections at once, and a ring's window of 16 MiB | 13.5 | 16.5/16.5/16.5 | Credit or the link 59%, their own pacer 31% | Their own pacer 86% | 1,090 |

| A receiver, until the backlog was read | Busy cores | Withheld | Waiting for the disk | Idle | MB/s in: mean, most | Out |
|---|--:|--:|--:|--:|--:|--:|
| The bare control | 2.0 | 0.2 | 0.3 | 1.5 | 149, 150 | 208, 222 |
| As it was | 2.5 | 0.2 | 0.1 | 1.2 | 124, 148 | 150, 213 |

**The limit was never 5 s on such machines.** That is the promise's figure. A server sends 200 to 300 MB/s at most, and the control needs 15 s for 23 million at best.

**Why the last were last: they had more to send.** We had guessed that the pacer took noise for a queue, as in [481](481-a-delay-that-is-not-our-queue.md). Mostly it did not. Before a heal it read 0.5 to 1 ms, and the nodes that it held back were sending 170 to 300 MB/s, with queues of 5 to 40 ms.
But a lane's members have fixed parts. In the cut-off region, one sends three backlogs of its lane, one two, and the head one. In the others, one sends two, the head one, and the third none.
So at 7 s in the last run, five nodes had four to seven feeds waiting, and 18 had none. A weak machine with such a part is worse: in the fourth row, one sent 1.25 times the live rate for over 10 s.

Three more things cost time, and are not mended.

- **The start takes about 2 s.** The first entry came after 0.74 to 1.31 s, and within 1 s in 24 of 29 runs. Sessions then need about a second more to reach 20 MB/s.
- **A busy node may be taken for silent or slow in mid-heal.** Its lanes' new members then copy the backlog again. That happened 3 to 28 s into six heals, most of them among the slowest.
- **Some feeds leave for a third region and come back,** and each time begin with a small window.

## A split of four times a share

This is BUG-5401's drill, run once, with disks of 4 GiB and the same load. Refusals began 25 s into a split of 100 s. **No lane moved for a share or a full disk, and refusals ended within 2 s of the heal.**
The backlog of 14.8 million was read in 16.8 s, with local delivery's p99 at 733 ms and no violation. In the split, lanes moved 10 times for slow nodes and 12 for balance. A lag with no split was not run.
A first try was lost, since our script for the next run deleted its data folders, as in [875](875-where-the-time-goes-on-81-machines.md).
