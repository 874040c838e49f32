# The figures of version 0.2

2027-01-08. Status: a baseline. These were the manual's two pages of figures until 0.5. Their commands and workloads are those of fbaffb34 and before.

## Performance on one machine

**These figures are of version 0.2.** [Scale](#scale) has the figures, plots and sizing guide for separate machines, and [BENCHMARKS.md](../docs/BENCHMARKS.md) the method.

Syncing every append, Sennit takes **1 million a second with a p99 of 8 to 19 ms**, which is about 165,000 a second for
each server core. Kafka, without syncing, has a p99 of 90 to 330 ms there, on 2.3 times the CPU. **The goal of 3 million at 10 ms
is missed:** on this disk Sennit tops out at 2.7 to 3 million. With its logs in memory it met the goal, in one run.

### The machine

One 32-core AMD EPYC virtual machine runs every node, the load and the readers. All nodes share its one virtual disk.
With four writers (`fio --numjobs=4 --direct=1 --fdatasync=1`):

| | Growing a file | Overwriting |
|---|---|---|
| 4 KiB write and sync, median | 0.50–0.58 ms | 0.25–0.34 ms, or 0.15 ms with one writer |
| 1 MiB writes | 1.6–2.5 GB/s | 2.4–3.1 GB/s |

Each benchmark got a fresh machine of this kind, and **they differ more than our versions do.** At 2 million a second, p99 was
under 25 ms in most short runs on some, and over 40 ms in all runs on others. Compare only figures from one table.

With 5 GiB retained on each node, runs slowed to about 400 MB/s after some 13 GB, which we take to be the host's cache
filling. So the workloads retain 1 GiB, and overwrite it. **A disk that must really absorb 2 GB/s is not shown here.**

### Against Kafka and v0.1.0

Kafka 4.4 and Sennit ran in turn on the same 32 cores, and each cell has all three runs. Kafka had the
[easier job](../testing/compare/kafka): no syncing, no atomic appends and no readers. Sennit's readers checked every delivery, and
found no violation. Times are in milliseconds. This is `04d57a6` at 1 million a second, which both kept up with:

| | Append p50 | Append p99 | CPU-s a million |
|---|---|---|---|
| Kafka | 43, 33, 30 | 332, 99, 90 | 13.3, 14.4, 15.0 |
| Sennit | 4.4, 4.0, 4.2 | **18.7, 8.0, 10.9** | 6.1, 6.1, 6.0 |

The other rates, and v0.1.0, were measured only beside the earlier `3251342`, on another machine. Its host withheld between
0.1 and 1.7 cores on average.

```sh
RATES="1000000 3000000 max" testing/compare/kafka/compare.sh /var/tmp/compare     # 60 s each
RATES="100000 2000000" DURATION=30 testing/compare/kafka/compare.sh /var/tmp/compare
testing/compare/brief 30 one-region:1000000 one-region kestrel     # with v0.1.0's program, and without ramp_up or node.threads
```

![Append p99 against load, for Kafka and Sennit](460-latency.svg)

| Offered | System | Million a second | Append p50 | Append p99 | CPU-s a million |
|---|---|---|---|---|---|
| 100,000 | Kafka | kept up | 10.0, 6.6, 7.0 | 47, 17, 19 | 161, 157, 167 |
| | Sennit | kept up | 2.6, 2.8, 3.1 | **5.4, 5.9, 6.2** | 71, 70, 71 |
| 1 million | Kafka | kept up | 34, 31, 34 | 113, 110, 110 | 14.1, 14.8, 13.9 |
| | v0.1.0 | kept up | 20, 8.9, 8.6 | 110, 46, 35 | 7.3, 8.4, 8.4 |
| | Sennit | kept up | 3.9, 4.0, 4.3 | **7.8, 10.8, 12.6** | 6.0, 5.8, 6.0 |
| 2 million | Kafka | 1.56, 2.00, 2.00 | 395, 82, 77 | 10,900, 455, 366 | 4.9, 6.0, 6.3 |
| | Sennit | kept up | 16, 21, 12 | 79, 1,100, 86 | 3.0, 2.5, 2.8 |
| 3 million | Kafka | 0.99, 1.51, 2.16 | falls behind | | 3.0, 3.1, 3.7 |
| | v0.1.0 | 1.35, 1.11, 1.13 | falls behind | | 3.4, 3.5, 3.6 |
| | Sennit | 2.33, 2.65, 2.54 | falls behind | | 1.4, 1.6, 1.6 |
| Flat out, on tmpfs | Kafka | 3.85, and twice a broker exited | 168 | 1,900 | 3.1 |
| | Sennit | 6.15, 5.81, 4.78 | 17, 18, 28 | 116, 104, 116 | 2.2, 2.3, 2.4 |
| kestrel, 1 million | v0.1.0 | 0.94, 1.01, 0.79 | 1,030, 930, 320 | 4,700, 4,500, 8,400 | 6.2, 5.3, 6.4 |
| | Sennit, for 60 s | 1.00, 0.92, 1.00 | 37, 52, 54 | 124, 8,300, 3,200 | 6.9, 5.8, 5.5 |

We did not find why Kafka's broker exited. On another machine of this kind, Kafka did 4.5 and 5.1 million flat out on 24
cores, so 3.85 may understate it.

### Against the targets

These are of `04d57a6`, on the first table's machine. Rows marked * have three runs, and the rest **one**. Those three at 1 M/s took 60 s,
and the others 30. None had a violation. Each names its file in [workloads](../testing/workloads), and is run as in
`testing/compare/brief 30 light one-region:1000000`. The host withheld between 0.1 and 0.5 cores on average.

| Target | Measured | | Cause |
|---|---|---|---|
| `one-region`*: 3 M/s, with p99 10 ms, atomic 15 and delivery 20 | 2.66, 3.01 and 2.78 M/s, with p99 8.2, 0.38 and 4.2 s. At 1 M/s: 8.0 to 18.7, 19 to 41, and 20 to 46. At 2 M/s, p99 was 750, 26 and 55 ms | missed | Three copies are 2.1 GB/s, which is about all that the disk ever takes. |
| The same with the logs on tmpfs | 3 M/s, with 7.5, 17.5 and 18.7. In earlier runs, 6.7, 16.3 and 17.3, and 12.7, 33 and 50 | nearly met | The host takes a core away for milliseconds, and an append needs three nodes. An atomic one is three commits in a row, and its shards' readers wait for it. |
| At most 2.5 CPU-s a million* | 1.9 to 2.2 at its most; 2.8 to 3.2 at 2 M/s; 2.8 at 3 M/s on tmpfs; 6.0 to 6.1 at 1 M/s | met only when overloaded | Rounds cost the same however little is in them. |
| At most 1 GiB a node* | Up to 875 MiB at 1 M/s, and 1,129 when overloaded | nearly met | Queues after a stall, on top of the cache and the warm reserve. |
| At most 1.25 times the payload* | 1.14 to 1.19 from 1 M/s up | met | |
| `flat-out`*: twice Kafka | 5.1 to 6.4 M/s, which is 1.3 to 1.7 times its one good run above | missed | Nodes, load and readers share the 32 cores, and the hottest lane has one deciding thread. |
| `light`: p50 within three floors, which is 0.8 to 1.0 ms | 1.14 ms, on three nodes | missed | An append waits for the slowest of three syncs, each behind the one in progress, on one disk. |
| `atomics`: 300,000 a second with p99 25 ms | 300,000, with p50 17 ms and p99 0.27 s | missed | At 32 µs each there is little to spare, so one stall leaves a long queue. |
| `one-shard`: 1 M/s, and others' p99 10 ms | 1 M/s, and 12.6 ms | missed | The same tail as without the hot shard. |
| `connections`: 5,000, at 500,000 a second with p99 10 ms | 500,000 with 25 ms | missed | [Half is the kernel's TCP](62-the-front-door.md). |
| `kestrel`*: 1 M/s, with p99 10 ms and 125 remote | 1 M/s, with 191, 110 and 131 ms, and 0.86, 0.69 and 0.76 s. An earlier run had 8.8 s | missed | Nine copies are 2.1 GB/s. A disk that cannot keep up now [holds appends back](66-full-links.md), where remote readers used to fall behind. |
| The same on tmpfs | 1 M/s, with 7.8 ms and 126. In an earlier run, 12.5 and 181 | nearly met | The same tail, and two epochs. |
| `replay`†: 5 M/s | 2.5 M/s | missed | [Small reads](60-reading-fast.md): a lane's records lie among the others'. Reading ahead hurt appends. |
| One cold shard in its own time† | 11,234 entries in 0.21 s, of some 27 million | met | |
| Tailing p99 less than doubles meanwhile† | 24 ms, and 32 beside it | met | |
| `many-shards`, `many-sessions`: at most 20% more CPU | 6.09 and 6.01 CPU-s a million against 6.14, at 1 M/s | met | |
| `overload`, at 6 M/s: 90% of the peak, bounded memory, backpressure | 2.15 M/s, which is 81% of its best three seconds. 1.1 GiB a node. Nearly every append was held back | missed; met; met | Probably the disk, which takes a burst faster than it goes on. An earlier build had 2.85 M/s on another machine. |
| `greedy`: nobody is starved | The others kept their 1 M/s, with p99 73 ms, beside a client that took 1.7 M/s | met | |
| `tls = true`: under 15% more CPU | 14% at 1 M/s (9% and 14% in earlier runs), and p99 11.4 ms. [More flat out](63-what-tls-costs.md) | met | |

**At 2 million a second the tail is erratic,** since the disk is near its limit. It seemed to have got worse with the new
balancer, which did make one needless move. With that fixed, [runs in turn cannot tell old from new](65-machines-differ.md#a-move-that-was-made-twice),
though the worst are still the new one's.

† From one run of 60 s on `c621295`, and not measured again.

The journal has what was tried: [rounds](11-rounds.md), [four trade-offs](12-four-trade-offs.md),
[lanes, epochs and timeouts](13-lanes-epochs-timeouts.md), and
[memory, threads and writes](14-the-tail-was-fresh-memory.md).

## Scale

Version 0.2 on 48 separate servers, in three sites 150 ms apart. The [first runs of 0.3](135-first-runs-at-full-scale.md) also miss most targets. [The first part](#performance-on-one-machine) has one machine.

**It held 3 million appends a second for ten minutes,** which is 90,000 for each core used, and no run delivered a wrong
entry. **Most targets for latency, failover and catching up were missed.** These machines have almost nothing to spare at
that load, and Sennit degrades badly there: one lane falls seconds behind. Each figure is from one run, unless it is a range.

### The machines

There were 16 servers and six load generators to a site. Each was a four-core VM on a shared host, and its traffic went
through a tunnel that ran on its own cores. The hosts withheld up to 2.2 of a machine's cores, which changed from minute to
minute and grew over the hour. They also took two servers away for good, in mid-run.

| | |
|---|---|
| Round trip in a site, p50 and p99 | 1 to 3 ms, 2 to 11 ms |
| Round trip between sites | 152 ms |
| Sync of 16 KiB, p50 and p99 | 0.3 to 0.6 ms, 0.6 to 3 ms |
| A bare append to three disks, p99 | **7 to 36 ms,** and 14 at the median |
| The same beside the load | 29 to 113 ms |
| One machine's bandwidth | 160 to 525 MB/s, and 200 between sites |
| Disk | 1.6 to 2.4 GB/s |
| A server at the peak | 130 MB/s in and 160 out, and up to 230. Sennit used 0.7 cores, and the tunnel and kernel 1.5 |

So 10 ms was out of reach, and the target for p99 is three times the floor's: about 42 ms.

### The peak

`4cbe48e`, with 2% atomic appends, on 2,304 connections. One server was lost for good after nine minutes.

| Target | Figure | |
|---|---|---|
| 3 million a second for ten minutes | All 1.8 billion were acknowledged, and every delivery was checked | met |
| For each server core | 89,800 a second for each core used, and 15,600 for each core owned | |
| Append p99 of 42 ms | 201 ms (p50 45). The longest wait was 15 s, after that loss, and 8 s before it | **missed** |
| No region's lag grows | Remote p50 was 0.70 s and p99 4.8 s. Lag came and went | met |
| No failover while healthy | A node that held up a lane was dropped 13 times, nine of them before the loss | **missed** |

![The peak](460-peak.svg)

**Later runs at this load were worse,** with a p50 of 53 to 60 ms, and the hottest shard's readers were often seconds behind
with no fault. We cannot tell the hosts' part in that from the code's. Once, on disks of 8 GiB, a region's lag grew to 20 s,
until its neighbours refused 23% of the appends for want of room. [A flaw](66-full-links.md) that could explain
this is fixed.

| A hot spot of 800,000 more (`31f77b6`) | It got | Other lanes' p99, from 0.2 s | |
|---|---|---|---|
| On four shards | about 500,000 | 0.3 to 0.9 s | **missed** |
| Then on one | about 300,000 | 0.3 to 5.5 s | **missed** |

Other regions saw more than staleness: their own appends' p99 reached 1.8 and 7.8 s. One such shard's head would have to
send 860 MB/s.

### More servers

One region, flat out, with no skew (`08c40a9`). The same 24 machines ran as eight regions, four, two and one, and each
machine was a load generator too.

| Servers | Million a second, each region | All together | Of linear |
|---|---|---|---|
| 3 | 0.65 to 1.31 | 7.89 | |
| 6 | 1.53 to 2.31 | 8.39 | 106%: met |
| 12 | 3.51 and 4.11 | 7.62 | 97%: met |
| 24 | 4.43 | 4.43 | 56%: **missed** |
| 24, with two lanes each and rounds of 10 ms | 5.47 | 5.47 | 69%: **missed** |

At 24, each machine sends four times the packets for fewer bytes, and the slowest lane holds everyone's window.

At 600,000 a second, with four zones (`31f77b6`), a node was added and another drained in 59 s, and no append waited over
0.4 s. In a rolling restart, with 1.5 s between nodes, the longest waits were 0.3 to 0.5 s and once 1.25 s, and a lane was short
of a replica for up to 24 s. That **misses** 100 ms, as does the same load without one: 0.15 to 0.3 s.

### Failures

Each struck the controller's leader, which at first is also the epoch lane's head. The figure is the longest wait in that region in
the next few seconds. In three sites it is of appends only, since some readers were already behind.

| Target | One site of 16, at 2 million (`08c40a9`): append, reader | Three sites, at the peak (`8e013b0`) | |
|---|---|---|---|
| With no fault | 0.3 to 0.7 s, 0.4 to 1.2 s | 0.3 to 0.7 s | |
| Killed: 300 ms | 0.43, 0.79 s | 0.6 s, and then a lane fell 4 s behind | **missed** |
| Frozen: 1 s | 0.72, 1.12 s | 0.74 s | met for appends |
| Cut off: 1 s | | 0.97 s, and then a lane fell 2.9 s behind | **missed** |
| A very slow disk: 1 s | | 1.08 s | **missed** |
| Power loss: 1 s | | 0.95 s, and a reader 1.45 (in the run that refused appends) | met for appends |
| Three replicas again within 5 s | 2.7 s | 6.0 s at worst | **missed** at the peak |
| A wiped node is rebuilt, and p99 less than doubles | 24 s. p99 was 76 to 420 ms, against 73 to 240. A later move took it to 2.4 s, [which is fixed](65-machines-differ.md) | | partly |

With a client killed or frozen each second at the peak, the others' p99 was 133 to 206 ms, against 180. The dead ones' entries
reached readers within 3.5 s, at a time when some readers were 6 s behind anyway, so **2 s is not shown here.**

On six machines with room to spare, `71301b3` had 276 ms for a kill, 0.63 to 0.73 s for a freeze, a cut or a power loss, and
342 ms for dead clients. `git show d6ddff3:docs/SCALE.md` has those runs, and `c006416` has chaos with real power loss on twelve.

### Splits

**Ten minutes apart,** at 76,500 a second (`8e013b0`). A server of another region was lost 24 s before the heal. Times are
from the command to heal, which in other runs took 0.3 s to act.

| Target | Figure | |
|---|---|---|
| Entries flow within 1 s | 0.96 s | met |
| 30.6 million are readable within 5 s | 17.8 s. The hottest lane's gateways alone need 5 to 10 | **missed** |
| Local p99 less than doubles | About 30 ms before and during the split, and up to 79 in the catch-up | **missed** |
| No local reader stalls | 0.47 s at most in the catch-up, and 1.8 s in the whole run | met in the catch-up |
| Memory stays flat | The largest server never passed 777 MiB. We lost the samples by the second | probably met |

![The split. Its heal is marked 6 s early](460-split.svg)

**At the peak,** a backlog should drain at 70% of what the hardware allows. By its idle bandwidth, the median machine had room for
3.4 million more entries a second, and the slowest for none. **Every run missed.**

| | Behind | Flow resumes | All readable | Share of that room | Longest append |
|---|---|---|---|---|---|
| 15 s apart (`31f77b6`) | 31 million | 2.0 s | 27 s | 34% | 8 s |
| The same (`d4b1b89`) | 32 million | 2.4 s | 21 s | 44% | 14 s |
| The same (`8e013b0`) | 31 million | 3.5 s | 40 s | 23% | 16 s |
| 10 s apart, with a server killed 6 s into the catch-up | 22 million | 2.1 s | 44 s | 15% | 15 s |
| 10 s apart, with 0.1% packet loss | 21 million | 1.8 s | 19 s | 32% | 10 s |

**The first of these failed its check.** One region was still 30 s behind when the load ended, and its tails gave up after 10 s
more, so their last entries were never seen. The others delivered everything; the last two were allowed longer to do so.

### Why

- **Latency.** An append crosses the tunnel four times, and waits for the slowest of three busy machines. Beside the load, a
  bare append's median was already 15 to 40 ms.
- **The hottest lane is a whole server's share,** and its head sends each byte five times. When a host starves one of its three
  machines, the lane falls behind. The balancer now [finds slow machines](65-machines-differ.md), but these
  changed faster than a history can be moved.
- **A catch-up has a floor.** It always sends a quarter more than the live load, so that it ends. With no room, appends pay.

The journal has what was tried: [gateways](51-gateways.md), [overload](52-overload-must-not-feed-itself.md),
[after a failure](64-after-a-failure.md), [full links](66-full-links.md) and
[slow lanes](67-slow-is-not-dead.md).

### Running it

Measure the floor with [testing/compare/machines/floor](../testing/compare/machines/floor). Then deploy as in
[OPERATIONS.md](../docs/OPERATIONS.md), with 48 lanes, or four for each server of a region. We ran without TLS, with the default
`failure_timeout`, and with these settings. The long split had no retention.

```sh
printf '[tuning]\nround = "3ms"\n' >> node.toml    # and `sennit admin found --retain-bytes 16GiB`
sysctl net.ipv4.tcp_slow_start_after_idle=0 \
  net.ipv4.tcp_rmem="4096 4194304 33554432" net.ipv4.tcp_wmem="4096 4194304 16777216"
```

On each generator, with the same `$start`, and then on any machine:

```sh
sennit bench testing/workloads/machines.toml --cluster cluster.toml --start-at $start \
  --region east --part 1/6 --out east-1.json
sennit bench --merge *.json --plot peak.svg
```

Cause faults with `kill`, `kill -STOP`, a firewall or the
power switch, and [mark them](../docs/BENCHMARKS.md#several-machines) in the workload. `testing/workloads/failover.toml` and
`testing/workloads/split.toml` are the one-machine versions. In one run each of `637ec23`, on 32 cores with the logs on tmpfs, the
first took 73 s and its longest wait was 0.75 s. The second took 57 s: entries flowed after 0.57 s, and 6 million were
readable after 5.3. With `8e013b0`, on another such machine, that was 0.62 and 7.2 s. **On that machine's disk, `failover.toml` stalls for 8 to 13 s,**
as did `d6ddff3` (11 to 17): it retains 5 GiB a node, at which [that disk slows down](#the-machine). [testing/compare/machines/capped](../testing/compare/machines/capped) gives each node on one machine a link of its own.

### Sizing

Let *B* be the payload bytes a second of **all** regions together, since each stores them all. At 3 million entries of
200 bytes, that is 600 MB/s.

| For each region | Rule | At that load |
|---|---|---|
| Disk writes | 3.8 *B*, and more at a light load | 2.3 GB/s |
| Disk space | That, times the retention or the longest split, whichever is more. A quiet log takes 5 *B* | 8.2 TB an hour |
| Network inside, with one reader of everything | 3.5 *B* in and 4.3 *B* out | 2.1 and 2.6 GB/s |
| Each link to another region | 1.2 times its own share of *B* | 240 MB/s each way |
| Sennit's own CPU | 5 cores for each million a second | 15 cores |
| Memory | 1.5 GiB a server | |
| Servers | All alike, and enough that each uses a third of its bandwidth. At a half, catch-ups hurt | 16 at 4 Gbit/s or more. Ours had 1.3 to 4.2 |
| Lanes | Two for each server that there will ever be | 48 |

The hottest shard sets the size of a machine: its head sends five times what the region appends to it.

**A catch-up** takes the backlog divided by the speed that the live load leaves spare. Until you have measured your own,
plan on 1.7 million entries a second for these 16 servers at a light load, and at full load on up to four times the
split's length. **A rebuild or a drain** under load moves 10 MB/s for each node while appends suffer, and otherwise
24 MB/s or a third of what the node writes anyway. So a terabyte takes hours.

### At 10 million a second and 1,000 servers

These are estimates.

- **A shard is one head.** With the same skew, the hottest shard has 1.5 million a second, and its head sends 500 MB/s.
  Only more shards help.
- **Some machine is always slow.** The balancer makes one move every quarter second, and only while every lane is steady.
- **One slow lane makes a whole region stale,** since an epoch is admitted when all lanes have it. Among 1,000 lanes some
  lane is always failing over. This is the design's real limit: it would need several epoch lanes, each for shards that
  share no atomic appends.
- **The epoch lane's head** exchanges two messages or more with each lane in each epoch: 200,000 a second for 1,000
  lanes. A longer `epoch` trades that for staleness.
- **Messages grow with the square of the servers.** Every head talks to every other for atomic appends, and every client
  to every server, so batches shrink. Clients would need a tier that gathers their appends.
- **The map** is sent whole to every node and client at each change, and each node's rounds visit every lane.
- **Every region stores everything,** so a new region adds load and no capacity.
