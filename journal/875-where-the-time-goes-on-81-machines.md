# Where the time goes on 81 machines

2027-01-10. Status: a measurement. **All of 3 million appends a second were taken, but one region read the others 20 s late. Heals of 35 and 31 million took 15.7 s and over 22.**

## The questions

One machine has one kind of core and no network, so it cannot answer these. A slice has a third of the peers and of the weak machines, and the first question is about the full size.

1. At 3 million a second on three sites of 27 servers, and in a heal of 30 million, where does the time go, and how far is that from the limit?
2. Do 3 million a second hold for five minutes, now that [BUG-4541](bug-4541-a-busy-reader-may-stay-behind.md) is fixed?

## The machines and the method

They were four-core VMs on shared hosts, 27 servers and ten generators in each of three sites, 150 ms apart, with tunnels on their own cores. Hosts withheld 0.6 cores from the average server, and up to 2.2.
A fixed loop took 12 to 30 ms on them. **Each figure is from one run, and cannot be compared with another day's.**

The code was db616986, with one lane for each node. The load is [790's](790-the-full-load-on-unequal-machines.md), and the best generators read the hottest shards.
Each machine's counters and each node's metrics were sampled once a second, and four times in a heal. No run that finished had a violation, and no reader in those was overtaken by retention.

## The limits

| Job | The limit, and how it was counted | Measured |
|---|---|---|
| 3 million a second | Each region stores three copies of 600 MB/s, so a server takes 67 MB/s in. The bare control does only that, on 1.65 busy cores a server. It was seconds late at p99 itself, so 3 million is probably about all that these machines carry. | 2.03 busy cores, or 1.2 times. The typical append took as long as the control's, and the typical remote entry 36 times as long. |
| A heal of 35 million | Three copies are 21.5 GB, and the region stored 3.7 GB in its best second: 5.8 s. The hottest reader's 7.3 million take 5 s, at the best rate that we saw from a generator. | 15.7 s, or 2.7 times |
| A heal of 31 million | 5.2 s, counted so | Over 22 s, or over 4 times |

The heals' limits rest on the best rates that these machines showed, which may be less than they could do.

## The main job

Times are in ms. The control's are those of its median generator, and the others are over all requests.

| Typical/slowest 1% | The control, 3 million for 12 s | 3 million for 100 s | 2 million for 45 s |
|---|--:|--:|--:|
| Append | 57/312 | 59/2,753 | 40/289 |
| Atomic append | | 183/2,130 | 127/537 |
| Local delivery | 74/1,190 | 528/11,010 | 196/885 |
| Remote delivery | 168/1,410 | 6,029/33,817 | 840/3,113 |
| The longest append | 2,006 | 14,483 | 3,408 |

A steady load has no finish, so these are an entry's phases, on the median machine, the one at 90%, and the last.

| Half/90%/last, in ms | 3 million | 2 million |
|---|--:|--:|
| A server's mean round trip to its peers | 16/24/32 | 11/18/25 |
| Its mean append, from arrival to acknowledgement | 61/136/1,467 | 31/49/140 |
| The mean age of its oldest reservation | 286/723/814 | 169/202/225 |
| The mean age of its oldest entry that cannot yet be shipped | 454/971/1,121 | 253/292/317 |
| A generator's typical local delivery | 350/1,057/7,733 | 214/232/274 |
| Its typical remote delivery | 3,932/20,972/24,510 | 840/877/909 |

## The heals

The first followed a warm-up at 3 million, so one of its sources was about 15 s behind before the cut. The second followed one at 2 million. Times are from the order to heal, which took 0.7 s to carry out.

| Half/90%/last, in s | 35 million | 31 million |
|---|--:|--:|
| A server is first offered its backlog | 1.1/1.2/4.2 | 1.2/1.4/15.1 |
| A reader has its first remote entry | 1.5/1.6/1.6 | 1.4, for the two that finished |
| A server has stored its backlog | 7.6/13.3/13.5 | 8.4/17.4/over 21.6 |
| A reader has all of it | 13.3/13.4/15.7 | Two had at 22.0. Nine generators of ten had not ended when the run was stopped, a second later. |

During the first, append p99 was 132 ms, and local delivery's 3.2 s.

## What the machines did

These are percentages of a server's four cores. *The rest* is all other work: the tunnels, the kernel's handling of packets, and the sampler. In the main job, servers are ranked by their round trips.

| Servers | Own code | Own system calls | The rest | Waiting for the disk | Withheld | Idle |
|---|--:|--:|--:|--:|--:|--:|
| The control, all | 1 | 9 | 33 | 4 | 19 | 34 |
| 3 million, the first 90% | 10 | 9 | 32 | 2 | 15 | 32 |
| 3 million, the last 10% | 10 | 10 | 29 | 2 | 24 | 25 |
| 2 million, the first 90% | 10 | 8 | 32 | 2 | 14 | 35 |
| 2 million, the last 10% | 9 | 8 | 27 | 2 | 29 | 25 |
| 35 million, receivers, until 90% had stored it | 8 | 11 | 29 | 2 | 15 | 35 |
| Its sources | 8 | 8 | 22 | 2 | 18 | 42 |
| 31 million, receivers, likewise | 8 | 9 | 26 | 2 | 15 | 40 |
| Its sources | 8 | 7 | 21 | 2 | 17 | 44 |

- **Sending costs more than all of Sennit.** It was the same at 2 million and at 3, and so was the count of packets, 28,000 to 29,000 a second. So it probably follows packets, and not bytes.
- At 3 million, a server's threads waited for a core for 1.2 s in each second, though 1.25 cores were idle. The control's waited 0.3.
- Entries that had been offered and not stored waited for their source 88% of the time at 3 million, for the pacer 12%, and not for the disk. In the heals, the pacer had 17 to 30%.

## Why the last were last

**At 3 million, slower machines gave the others more work.** The typical remote entry took 21 s in one region, and 2 and 4 s in the others. Hosts withheld over a core from eight of its servers, and 18 of its 27 ended with a weight.
Four of the five servers with the most left to copy were healthy ones. They took 112 to 122 MB/s in, against a mean of 77, and no server averaged more than 123. Each had a core or more idle, and what stopped them there is not traced.
Every remote entry of a region waits for its last lane. Lanes moved 70 times in the 100 s.

**In a heal, one stream has more work, and all wait for it.** Half of the servers were done in 8 s, and the region then stored 1 GB/s or less.

- In the first, the last stream crossed from one server to one other at 76 to 111 MB/s, with 45 MB queued on the sender's links and 1.6 of its cores idle. The hottest reader, with a fifth of all entries, then needed 2.3 s more.
- In the second, the last source sent 57 MB/s, with 30 MB queued, and one late receiver had 2.3 cores withheld. After 15 s, the balancer moved three seats to a server that it had set aside, which began with 1.4 million entries to copy.

## Did 3 million hold?

**No, in two tries,** so neither ran for five minutes. The first was like the second for 80 s. Our script for the next run then deleted its data folders, so it has no check and no row here.

**The hottest readers now regain ground, and are still the latest.** In the first try, one fell 22 s behind over 70 s, and was 3 s behind 30 s later. In the second, generators of hot shards read up to 1.46 million entries a second, over twice their load.
But those had a local p99 of 7 to 13 s, where the median generator had 2.4. Servers sent readers 1.07 times the payload. The old code did not run beside this, so the fix's gain is known only from the simulator.

All of this cost 113 core-hours.

## What stands in the way

- **A backlog's hottest stream crosses one pair of servers.** That is the time from the half to the last, 6 s or more. Spread it over the lane's three members at both ends.
- **Weights cannot help a region without room,** and they crowd its healthy servers. Moves for balance should also wait while a region catches up.
- **Packets.** Fewer and larger writes between servers would spare the largest share, where a network costs this much.
- On hosts like these the control is late too. Whether the code holds 3 million on separate machines needs quiet ones.
