# 930: Where a heal waits

2027-01-10. Status: a measurement. The probes and switches are in the commit "apparatus: probes and switches for a heal between machines".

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
