# 700: Sends with no copy

2027-01-10. Status: in use, between nodes and without TLS. Code: [`transport/src/lending`](../crates/transport/src/lending/mod.rs).

## The problem

At 2.5 million appends a second, copies to sockets took 1.55 of the servers' 13.2 cores, and 3 million [fell behind](661-the-figures-of-the-fast-path.md). An entry crosses between nodes eight times, and goes to three tails.
`vmsplice` and `splice` send pages where they lie. But the kernel reads them later, and says nothing when it has finished. On loopback that is when the receiver reads, long after TCP has acknowledged them.
Memory that is reused before then is sent in place of the record.

## The options

| Option | Verdict |
|---|---|
| `MSG_ZEROCOPY`, which does say when | On loopback it copies, by its documentation. Not built. |
| Hold each buffer for 400 ms, as the prototype did | A reader that stalls for longer gets other bytes. It was used only to measure. |
| Hold the `Bytes` of a lost connection until it is unique, then discard its pages | Two lost connections that hold slices of one allocation would each wait for the other. |
| Discard in the allocator's `dealloc` | A `BytesMut` can take a buffer back and write to it without freeing it. |
| Leak what a lost connection was lent | Each reset would lose megabytes for good. |
| **Receive large messages into buffers that have whole pages, cannot be changed, and count their unpaid loans** | In use. A buffer that is dropped with one unpaid discards its pages first. So to forget a loan is safe, and only repaying one needs a reason. |

That reason is the link's ack, which already counts the bytes that the receiver has read.

**Nothing is lent to a client.** One that claimed to have read what it had not could wait, and then read whatever had taken the record's place. To discard after every send would cost a fault and a cleared page for each 4 KiB, which should be more than the copy.
That forgoes 0.4 cores at 2.5 million.

A head's own records are still copied, as is anything under 48 KiB, striped or encrypted. The threshold is an estimate, and was not tuned.
A thread has one pipe, which is emptied after each write, so a connection needs no more files and no more state than its loans. Where a sandbox refuses a call, the node copies.

## What it gains

Three regions of three nodes with three lanes, on tmpfs, on two 32-core Zen 3 VMs. These are single runs of 4 or 5 s.

| | Copying: cores | Append p99, ms | Lending: cores | Append p99, ms |
|---|--:|--:|--:|--:|
| The prototype, which lent to clients too, at 2.5 million | 13.2 | 17.8 | 12.0 | 14.0 |
| The same at 3 million | 16.1 | Fell behind | 13.1 | 17.0 |
| **This code,** at 2.5 million | 12.5† | 51† | 11.4†, 11.6 | 22†, 14.0 |
| The same at 3 million | | | 13.6 | 22.7 |

† The host withheld about four cores.

The sender's 1.55 cores go, but the receivers' copies grow from 0.99 to 1.75, since they now meet the cache misses.
Starting each buffer at a different offset in its page took the bulk threads from 2.96 cores to 2.8, in one run. Aligning the ends of messages to 64 bytes gained nothing, and was dropped.

## The checks

A debug build poisons each buffer as it frees it. Unit tests stall a reader, drop or reset its sender, and compare what it then reads. Three planted bugs free lent pages, repay early, and leave bytes in the pipe.
A debug build also ran for 25 s with entries of up to 250 KB, two nodes paused for 3 and 4 s, a split and a killed head. Its history had no violation. The simulator has no kernel, and sees none of this.

## Wrong guesses

That the gain would be the whole of the copy. Half of it moved to the receiver.
