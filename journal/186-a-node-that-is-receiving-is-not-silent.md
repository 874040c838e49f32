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

## What is left

Both are in [open.md](open.md). A head whose link was always slow, and the only slow one, is not found by a large entry alone. And a client's large entry can fill a head's link for
long enough to make it late.

In that script the followers' acks take 71 ms for 0.3 s, against a limit of 12 ms. The controller would put that down to load, but it sees 10 kB/s of work, since a client's
bytes count only once its message is whole. Ignoring delays while any client's message is unfinished would let one slow client hide a sick node. Counting the parts as work has not been tried.
