# A node that is receiving a large record is not silent

2027-01-02. Status: in use. Code: `crates/protocol/src/context/transfers.rs`, and `Pipeline::laggards`.
Repeat with `cargo test -p sennit-sim --test large_entries`.

**The problem.** A follower acks a record only when all of it has arrived. With nodes of 3 MB/s, one entry of 1 MiB takes 0.7 s to reach two followers, and
`failure_timeout` is 0.4 s. The head complained of both, and so lost its lane. The next head had the same record to send. The
[window](88-one-scheduler.md) cannot help, since it cannot be smaller than one record. A script found this ([101](101-fresh-seeds-for-0.3.md)).

| Option | Against |
|---|---|
| Add time for each byte in flight | It must assume the slowest link, so a link that is cut would hold up a large record for seconds. |
| Split records into fragments, each with an ack | It changes replication, catch-ups and atomic commits, all for a rare case. |
| **Let the link report that part of a message has arrived** | It needs one input and one message. |

A link reports each 32 KiB of an unfinished message. If that message is slow, the receiver tells the sender, and both count their waits for each other from then.
That covers the other lanes too, whose records and acks queue behind the large one.

**A very slow node must still go within a second,** though it too is receiving. So the excuse ends once the record is known to need less time: another follower has
had it for a failure timeout, or one as large was lately quick. A link under 80 kB/s never earns it.

The planner's table of opening graces, which doubled after each failed generation, is gone. A generation now gets 8 s in place of 2 while its head reports a transfer.

## Wrong guesses

- **That the first follower's ack shows the second to be late.** They share the head's link, and finish within 60 ms of each other, long after the head's own fsync. The
  second's wait must count from the first's ack.
- **That only the complaint mattered.** The rule for [slow nodes](99-slow-nodes-are-set-aside-and-probed.md) then set the same head aside, for the small records that had queued
  behind the large one. Such a wait is no longer a sample.

## A client's entry fills the link too

While a client sends 1 MiB to a head at 3 MB/s, every ack to or from that node takes 40 to 70 ms, against a limit of 12. The controller called it sick (BUG-300).
The table counts the seeds in which a healthy node lost a lane, with small appends going on. Four nodes, 3 MB/s:

| Option | One lane | Four lanes |
|---|--:|--:|
| Count the parts as the node's work, so that load explains its lateness | 10 of 16 | 9 of 16 |
| A head takes no sample from a small record while its own link is busy with a large message | 1 of 16 | 0 of 16 |
| The same, and it forgets the samples from before it knew | 0 of 120 | 16 of 120 |
| **Nor while the follower's link is busy, which the ack says. A link is busy after 10 ms of one message.** | 0 of 100 | 0 of 100 |

Work was the wrong signal. A follower's count jumps when the whole record arrives, so the head never seemed the busier. And sixteen seeds hid the third row's
failures, in which the node was late as a follower of other lanes.

**Can a slow client now hide a sick node?** Fsyncs are still samples, and so are large records and the small ones between two parts. A reviewer doubted that those were enough, so we built a leaky
bucket that let clients excuse a node for a quarter of the time. It changed nothing that matters, and was not kept. The table has the time to replace a head with 50 ms of link delay, over six seeds.

| A client sends large entries at | No excuse | With the bucket | Without it |
|---|--:|--:|--:|
| 0.25 MB/s | 0.66 to 0.74 s | 0.66 to 0.74 s | 0.68 to 0.74 s |
| 0.4 MB/s | 0.52 to 0.96 s | 0.40 to 0.46 s | 0.92 to 0.98 s |
| 0.6 MB/s | Over 10 s | Over 10 s | Over 10 s |

The last row is an older fault: a head that is far busier than the other nodes is taken to be overloaded, however little its load.

## What is left

A head whose link was always slow, and the only slow one, is not found by a large entry alone. On slower links an entry could still cost
a lane: in 7 of 100 seeds at 2 MB/s, and in up to half at 1 MB/s. That, and the last row, were fixed as [BUG-370](bug-370-large-entries-and-full-disks-move-lanes.md).
