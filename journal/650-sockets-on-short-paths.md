# Sockets on short paths: no BBR, no striping, and fewer copies and grants

2027-01-10. Status: in use. Code: `congestion.rs` and `receiver.rs` in `transport`, `stripe/detector.rs` in `link`, and `ship/inflow.rs` in `protocol`.

## The problem

A profile of 0.6.0 at 2 million appends a second gave 3.2 of the servers' 17.8 cores to TCP and frames, and 0.55 more to copies in framing and striping.
The floor for a byte that arrives is one copy, out of the kernel. Four things stood above it:

- These kernels default to BBR, which paces with timers even on loopback.
- A busy machine looked congested, so its local links were striped. One wrong report lasts over a minute, and its small chunks cause more waits.
- Up to 128 KiB of each large message went through the thread's shared buffer. A record at full load is about 300 KB.
- A session granted credit for each MiB, which at 220 MB/s is in every round.

A prototype had a switch for each. With it, CUBIC took 3 million a second from 14.4 cores and p99 21 ms to 12.9 and 15.4, and larger grants took the control threads from 0.49 cores to 0.21.

## Congestion control

| Option | |
|---|---|
| A sysctl | It needs root, and changes every program on the machine. |
| CUBIC everywhere, as in the prototype | It gives up BBR on long paths with loss, and overrides an operator's DCTCP. |
| By region | A listener does not know who will call, and a client does not know how far away it is. |
| **CUBIC in place of BBR, and back again if the handshake took 10 ms** | One rule for peers, clients, tunnels, HTTP and Kafka. |

A process without privileges may choose only Reno on these kernels, so that is the fallback. Reno was not timed.
Behind a TCP proxy the rule sees the hop to the proxy, which is the only hop that the socket controls. So emulated links between regions use CUBIC.
This kernel has no `netem`, so the way back to BBR is tested with a given round trip, and not on a long path.

## Striping

The prototype never striped inside a region. **That would be wrong.** Between separate machines, 2 to 5 ms apart, a connection carried 39 to 175 MB/s,
and a hot shard got 330,000 appends a second with striping and 140,000 to 220,000 without ([352](352-three-servers-a-site.md), [372](372-a-hot-lane-stays.md)).

| Option | |
|---|---|
| Exempt any connection above some rate | Those machines' rates overlap with loopback's load. |
| Exempt any short round trip | A capped connection can be short, as the lab's are. |
| Count a wait only if the next read leaves the message unfinished | It halves the signal on capped links too, and so moves every threshold that was tuned for them. Not built. |
| **Exempt a round trip under 1 ms that delivers 128 MB for each second of waiting** | Long paths, slow ones and those between regions are judged as before. |

The price is that a short path whose connections are capped above 128 MB/s gets only one connection's worth. The simulator treats every path as one that may be long.

Three nodes took 100 to 180 MB/s on four cores that other work had filled. Links were striped in three of five runs before (22 to 92 connections carried over 1 MB, where 15 do unstriped), and in none of five after.
That counts this change and CUBIC together.

## Reading in place

The prototype read 8 KiB at a time on every connection, which for small requests is sixteen times the system calls. Now a receiver does that only within 32 KiB of a large message.
A message of 300 KB takes three reads as before, and under 9 KB of it is copied, where 128 KiB was. A megabyte of small messages takes at most 12 reads.

A short first read would have let a client's turn read a whole large request before it had a permit, so a turn that begins a message now keeps to its limit.
The same work found [BUG-4200](bug-4200-a-bare-prefix-was-given-its-whole-frame.md).

## Grants

The prototype granted 8 MiB at a time, in a window of 32 MiB, at any rate. That is four times the memory in front of a slow disk, and coarser steps for a catch-up on a thin link.
The step is now 32 ms of what the session delivers, from 1 to 8 MiB, and a local window is four steps or 8 MiB. Nothing changes below 32 MB/s.

## Left out

- **A larger `TCP_NOTSENT_LOWAT`.** The prototype had 4 MiB. On a capped connection that queues seconds of bytes before striping can begin. It was not timed alone.
- **Skewing receive buffers** against the sender's offset in a page. By reasoning it matters only for sends with no copy.
