# The full load on separate machines

2027-01-08. Status: a measurement. It held 2 million appends a second, and missed most targets.

## The questions

One machine with 32 cores runs out of them at about 2 million appends a second in three regions, so it cannot answer these. [Three servers a site](352-three-servers-a-site.md) carry only a tenth of the load.

1. On the fewest servers on which the bare control has room, does Sennit hold 3 million a second, and how far is it from the control?
2. Does it take a hot spot of 800,000 more?
3. How long do appends wait when a head is killed, frozen or loses power at that load?
4. How soon are 30 million entries readable after a split of ten minutes?
5. Does one region scale from 6 servers to 12 and 24?

## The machines

They were four-core VMs on shared hosts, in sites 150 ms apart, with five to nine more in each site as generators. Traffic went through tunnels on the VMs' own cores, with BBR and no sysctls. The tunnels and the kernel took about twice Sennit's own CPU.
Hosts withheld a fifth of a core from a server on average, and up to two. At 2 million a second, a round trip inside a site took 20 ms at the median.

Settings were the defaults, with two lanes a server, no TLS, and 8 to 40 GiB retained. The load was 2% atomic, Zipf over 400 shards, on 2,304 connections. **The control's shards are even, and it has no atomic appends.**
Times are p50/p99 in ms. The control's append figures are those of its median generator, and its remote ones are for a reader that waits for all streams, as causal order demands.
No run had a violation. "Part" marks one in which some generators were still behind when it was stopped, so that only the others were checked.

## The first series: 18 servers a site

The code was fbaffb34. Runs measured 12 to 20 s, in this order.

| Run | Machines' cores | Append | Remote |
|---|--:|--:|--:|
| The control, 3 million, on five generators | 106 | 67/378 | 680/1,707 |
| The same on 12 servers and nine generators | 83 | 143/2,697 | 1,706/8,610 |
| The same on 18 | 110 | 38/2,013 | 866/4,450 |
| Sennit, 3 million (no part finished) | 146 | p99 up to 20,000 | |
| 1 million | 128 | 36/94 | 471/770 |
| 3 million, `round = 12ms` (part) | 141 | 96/12,714 | 6,390/15,401 |
| And `epoch = 40ms` (part) | 140 | 89/2,425 | 6,586/14,680 |
| 3 million on 432 connections | 142 | 79/6,226 | 5,571/13,042 |
| 2 million (part) | 139 | 67/315 | 2,073/12,845 |
| 3 million, even shards | 148 | 138/11,141 | 6,160/13,566 |
| 2 million | 141 | 73/471 | 3,523/9,699 |
| 3 million, none atomic | 144 | 81/2,523 | 7,537/11,796 |

Retention overtook the hottest shard's tails in the three runs after that of 1 million.

**Cost follows the servers here, and hardly the load.** Sennit itself used 46 cores at 1 million and 58 at 3 million. Each server sent 20,000 packets a second, since it writes to every peer and client in each interval.

### Wrong guesses about the lag

We guessed that one of shipping's controllers turned congestion into lasting lag. Commit 087aaca3 has a switch for each. These ran at 2 million on new machines. The figures are the median and the worst generator's p99, in the last second of the load.

| Change | Append | Remote |
|---|--:|--:|
| The control, over its whole run | 64, 137 | 498, 561 |
| None | 192, 14,418 | 1,876, 14,549 |
| A copy window of 2 MB at least | 178, 12,124 | 2,261, 12,517 |
| A shipping window of 8 MB at least | 200, 9,634 | 1,835, 13,107 |
| Both, with larger stripes, no detours, and live traffic at twice its rate | 157, 15,860 | 2,073, 17,826 |
| Striping only above 30 MB/s | 192, 4,227 | 1,475, 4,915 |
| None, once a host had begun to withhold half of one server | 389, 8,716 | 1,900, 17,170 |
| No striping | 8,323, 13,304 | 6,259, 17,433 |
| No relay | 561, 12,059 | 6,619, 15,860 |
| Less striping, no relay, no detours, the larger window and the faster live traffic | 586, 4,555 | 2,146, 8,094 |

**None cured it.** Traces showed feeds with credit to spare. In each run one lane's appends fell behind, and single pairs of machines queued megabytes at 10 to 30 MB/s. Striping is needed. Less of it was better twice, which is too few runs to act on.
The relay stays, since remote delivery was worse without it.

## A catch-up

After a split of 60 s, a backlog of 31 million drained only a quarter faster than it had been written ([BUG-2650](bug-2650-one-slow-peer-braked-a-whole-regions-catch-up.md)). That was with the starved server. On new machines, with 11 million:

| The pacer's signal | Caught up, s | Median generator's worst second of append p99 |
|---|--:|--:|
| The longest queue of any path | Over 14 | 173 |
| No pacer, and a copy window of 2 MB at least | 10 | 391 |
| The median path, with a little more slack for copies | 11 | 242 |
| The median path or a peer that it feeds, and that copy window | 11 | 326 |
| No pacer | 11 | 132 |

The fourth's signal is in use, with the ordinary copy window. Without its second part, nothing would protect a node that many peers rebuild. In every run the first four seconds delivered almost nothing, probably while connections opened and their windows grew.

## The last series

The code was 77f2657b. There were 27 servers a site, since the control had no room on 18. Even so, a few of its generators were short of CPU at 3 million, and their p99 was over a second.

| Run | Machines' cores | Append | Remote | Longest local wait, s | Changes of head |
|---|--:|--:|--:|--:|--:|
| The control, 3 million | 151 | 25/87 | 315/2,444 | | |
| Sennit, 3 million, for 20 s | 210 | 68/5,308 | 6,652/21,234 | 21.6 | 4 |
| The control, 3 million | 149 | 25/89 | 377/2,062 | | |
| Sennit, 2 million, for 20 s | 200 | 44/169 | 778/4,112 | 4.2 | 7 |
| The control, 2 million | 141 | 22/45 | 136/451 | | |
| Sennit, 2 million, for five minutes | 203 | 46/200 | 709/4,391 | 7.4 | 4 |

1. **It does not hold 3 million.** It acknowledged 2.97 million, but waits grew throughout, and retention overtook a tail. So the later scenes ran at lower rates.
   At 2 million, lag came and went, and the largest server stayed at 1.1 GiB. Sennit's own processes used 74 cores.
2. **The hot spot is missed,** beside 1 million a second. It got about 570,000 of its 800,000 on four shards, and about as much on one once the first backlog had drained. Other lanes' p99 was 266 ms.
   The hot shards' tails fell 37 s behind, so only 8 of the 27 generators finished and were checked. That run had waits of 5 s even before the hot spot.
3. **Failures cost appends about a second.** See the table below. At 2 million the stricken region also fell 20 s behind the others, while the balancer moved about 30 of its lanes.
4. **30.4 million entries were readable 25.8 s after a split of ten minutes,** on 18 servers a site at 76,000 a second. They flowed after 0.4 s. Append p99 rose from 34 ms to 105, and local delivery's from 95 to 1,163.
   With no pacer these machines read only 2.5 million a second, so 5 s is out of their reach.
5. **One region scales to 12 servers, and not to 24.** Flat out with even shards and 24 generators, 6, 12 and 24 servers took 1.29, 2.73 and 3.28 million a second. That is 106% and 64% of linear.
   Each machine was 2.5 cores busy in all three. On 24 the median append took 79 ms and the p99 7.9 s, so a few slow lanes probably held the generators' windows.

| Faults, each to the busiest head and then to the epoch lane's | Servers a site, and rate | Longest append, atomic append and local delivery, s | A dead client's last entry, s |
|---|---|--:|--:|
| Killed, and frozen; a client dies every second (the trial's code) | 18, 1 million | 0.70, 0.79, 0.87 | 0.76 |
| The same | 27, 2 million | 1.08, 3.56, 3.62 | 1.52 |
| Power loss | 18, 1 million | 0.84, 0.87, 1.02 | |

Nothing acknowledged was lost. The two nodes that lost power did not return, since our script had not synced their config files. So that run does not show a disk recovering. One at 2 million failed to start.

## What to try next

- Fewer packets: an interval that grows with the count of peers, and one request for all lanes.
- A balancer that waits while a region is behind.
- Striping that begins only at a higher rate.
