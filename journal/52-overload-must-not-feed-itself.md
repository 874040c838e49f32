# Six feedback loops turned overload into an outage

2027-01-01. Status: a record of fixes. [88](88-one-scheduler.md) and [98](98-the-range-map-is-what-disks-report.md) have since replaced the pacing and the moves.
Repeat with `sennit bench testing/workloads/machines.toml`, on several machines.

**The problem.** With gateways in, the second run at 3 million a second was worse than the first. One region stopped
altogether for 30 s, with no fault. Its machines were receiving 200 to 380 MB/s and writing nothing. Neither the simulator
nor one machine had shown this, since neither has a link that is merely *full*. There were six loops.

| What happened when a node was slow | Now |
|---|---|
| Its head nudged it every 180 ms, and answered each reply with every uncommitted record, or the lane's whole state. | If the reply shows progress, nothing is sent. A large transfer gets time to arrive. |
| It was replaced, which made its replacement slow, which was replaced. One lane had 19 generations in 17 s. | While one node is passed over, a second is replaced only if its disk is stuck, or its lane commits nothing for 2 s. |
| Each new replica fetched history as fast as it could. | A busy node takes a third of what it writes anyway, and at least 24 MB/s. |
| The balancer chased every change in its figures: 4 moves a second, and one lane six times in 7 s. | An imbalance must last 5 s, a moved lane rests, and an idle spell does not erase the figures. |
| Clients timed out, and sent megabytes again. One head received 331 MB/s in order to write 143. | Less is in flight, and the timeout follows the latency. |
| Every record listed every open slot, so the further behind a lane was, the more each record cost. | A record lists one hold for each shard. |

Each loop hid the next. With four gone, two regions held their million a second and the third fell 30 s behind. With five
gone, all held it for three minutes. Work on one machine met the last two at the same time, and its fixes are the ones
that stayed. [460](460-the-figures-of-0.2.md#scale) has the runs.

**A stall that had nothing to do with load.** Every planned move made some append wait about a second. A client hears of
a new generation from whichever node has it first, and resends at once, to a head that has not heard. That head then
drops everything, and its own announcement is no news to the client, which waits out its timeout. A deposed head now
tells every client to try again.

**A catch-up that never ended.** After a split of 8 s at 2 million a second, lag stayed at 11 to 16 s. We blamed the
links, which had room. A feed has one read under way, and 512 KiB a time from a busy node was no more than the hottest lane
wrote. With 4 MiB, lag was back to 0.5 s within 16 s.

**What it costs.** A rebuild under load is slower, and two nodes that are both slow but not stopped are put up with.
The balancer still counts entries, and does not know that one machine is slower than another.
