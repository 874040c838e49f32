# Three servers a site

2027-01-08. Status: striping and the relay stay.

## The questions

One machine cannot answer these, since its links are loopback sockets and its nodes share their cores:

1. Does the new data path hold on real networks and disks, beside the bare control?
2. Are striping and the followers' relay still needed?
3. Can 30 million entries be caught up in 5 s, and on how many servers?

Three sites of three servers and one load generator are the fewest machines that can answer the first two.

## The machines

Servers were four-core VMs on shared hosts, and sites were 150 ms apart. Traffic went through tunnels on the VMs' own cores, with BBR and no sysctls. The hosts withheld up to 1.5 cores of a machine.
With nothing else running, a round trip in a site took 2 to 5 ms, a pair carried 116 to 349 MB/s, and a bare append to three disks took 7 to 11 ms.
Under load, round trips were 4 to 30 ms. Each pair has one queue for all its connections, and one pair's reached 130 ms at under 40 MB/s.

Settings were the defaults, with 1 GiB retained. Runs measured 12 s. No run that finished had a violation.

## The first series

The code was 01a0e1d6, on the branch `tries/byte-path-switches`. Rows are in the order of their runs. Times are p50/p99 in ms, and the control's are the range over its three sites. Cores are those of the nine whole machines.

| 300,000 a second | Cores | Append | Remote delivery | Longest local wait |
|---|--:|--:|--:|--:|
| Sennit | 18.1 | 27/485 | 348/1,360 | 4,948 |
| The control (it was stopped before it printed) | 12.3 | | | |
| The control | 12.0 | 20-28/36-1,200 | 105-261/396-1,546 | 1,273 |
| Sennit | 18.2 | 35/453 | 467/1,532 | 2,556 |
| No striping | 17.4 | 27/92 | 307/680 | 430 |
| No relay | 18.0 | 31/301 | 403/1,130 | 1,294 |
| The control | 13.0 | 16-26/33-329 | 106-136/418-467 | 623 |
| Sennit | 18.3 | 33/516 | 436/2,163 | 2,753 |
| No striping (the slowest site's figures were lost) | 18.4 | 26/56 | 414/1,020 | 254 |
| Neither, and 4 MiB unsent in a socket | 17.0 | 29/175 | 582/4,850 | 750 |
| Sennit, while `ss` sampled its sockets | | p99 up to 3,686 in a second | | |

| 150,000 a second | Cores | Append | Remote delivery | Longest local wait |
|---|--:|--:|--:|--:|
| The control | 11.0 | 15-22/28-52 | 96-140/324-369 | 108 |
| Sennit | 16.2 | 30/76 | 332/598 | 285 |
| No striping | 15.7 | 30/157 | 573/2,056 | 651 |
| The control | 11.3 | 16-21/29-122 | 96-143/312-385 | 221 |
| Sennit | 16.2 | 26/53 | 295/549 | 220 |
| No striping | 15.9 | 25/72 | 295/573 | 385 |

| One hot shard | Offered | Taken | Its appends | Changes of head |
|---|--:|--:|--:|--:|
| Sennit | 300,000 | about all | p99 400-1,100 | |
| No striping | 300,000 | 100,000-190,000 | p99 up to 7,700 | |
| No relay | 300,000 | about all | p99 90-380 | |
| Sennit | 200,000 | 145,000; 165,000 | 1,663/4,653; 975/3,080 | 2; 3 |
| No relay | 200,000 | 199,000; 165,000 | 37/279; 893/2,785 | 5; 5 |
| No striping (its total was 219,000 of 260,000, and a site's figures may be missing) | 200,000 | | 44/432 | 3 |

In the first three of those, the tails fell 6 to 13 s behind and were stopped, so the runs were not checked.

## What they showed

- **The machines' CPU is 1.4 to 1.5 times the control's.** Most of both is the tunnels'.
- **Striping stays.** It is needed for a hot shard and for long links. Where a pair's own queue is the limit, it only makes that queue longer.
- **The relay is not settled by these runs.** They differ more among themselves than by it. No head's own card was the limit here, and that is the case that it is for.
- **A backlog of 3 million took 17 s,** and 30 s for the last tail. That is about 25 MB/s for a region. Sources also turned to a third region and back every 10 s.
- **Copies always went one way round their ring,** so one pair carried all of them and its neighbour none.
- **The balancer moved the hot lane itself,** within 3 s of its becoming hot, and its appends then got slower.
- **Single atomic appends waited for seconds** when no plain one waited over 0.8 s.
