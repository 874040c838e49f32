# 225: Causes travel with contexts, and heads tell nobody

2027-01-08. Status: built. Code: `crates/wire/src/signed.rs`, `crates/client/src/machine/session.rs`.

## The problem

A region that starts from disk snapshots of different moments can have an effect without its cause ([BUG-350](bug-350-torn-disk-snapshots-are-called-healthy.md)). It can tell only if the effect's record names the cause.
In 0.4.0 every head told every node of each commit, and a client brought what it had seen itself. A cause that passed by a context could overtake the broadcast, which also cost a message for each record and node.

Take two runs. In one, a cause is committed and its lane's disks are put back. In the other it was never sent, and the power fails. If the effect's append carried nothing, the disks are the same, and the second run must go on without an operator.
So appends must carry their causes. No check at start-up can replace that.

## The options

| Option | Result |
|---|---|
| Keep the broadcast | Not complete: the test of 100 random graphs of causes fails at its seed 10. |
| `follow` asks every lane for its signed end | Built for 0.4.0, and dropped. One paused head made a `follow` take 385 ms instead of under 1. |
| Refuse every start that no `freeze` came before | Every power cut would need an operator. |
| **Contexts and bookmarks carry the signed positions** | Chosen. Nothing waits, and the broadcast goes. |

These are the servers' CPU-seconds in 10 s for a prototype, in one region of six nodes and 16 lanes: medians and ranges of three or four runs, on a shared machine. All three sign with SipHash. The final code was not measured apart.

| Appends a second | With the broadcast | Without it | With no signed positions either |
|---|---|---|---|
| 60,000 | 24.5 (23.6 to 24.8) | 22.8 (21.7 to 22.8) | 22.2 (21.9 to 22.4) |
| 1,500 | 22.6 (22.1 to 22.7) | 20.6 (20.1 to 20.9) | 19.6 (19.5 to 20.7) |

## What the prototype got wrong

- **It put all of the client's positions in every context,** at 30 characters a lane. A session now keeps only those of its own receipts and pages, at about 22 each. The context of one append has one.
- **It merged followed positions across a client's sessions.** A client cannot check a signature, so one forged position hid every true one of its lane. They now go only with their session's appends, and count against the batch's size.
  Once such an append is acknowledged, its record stands for them, and the session drops them. A keyed append does not count, since a repeat makes no record.
- **A node dropped the rest of a list at its first bad signature.** That was to bound the cost of SHA-256. It hid the other sessions of a batch, so now each is checked.
- **It left out bookmarks,** and so guards, which use a bookmark that their session never followed.
  A snapshot then first dropped its bookmark's positions, which is safe. But Python and HTTP compare bookmarks as text, and got another back than they had saved. So it keeps them.

Signatures stay, since a forged position would stop a lane at its next failover. Those of 0.4.0 were never stored, and would be ignored as forgeries. The texts begin with `c2.` and `b2.`, unless they have no positions.
