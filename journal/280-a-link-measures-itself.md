# A link measures itself, and keeps a fixed number of connections

2027-01-08. Status: in use. Code: `crates/link/src/meter`, `crates/protocol/src/context/links.rs`, `crates/transport/src/stream.rs`.
Repeat with `cargo test --workspace --test sim -- --include-ignored large_entries limits`. Every figure is from the simulator.

## The problem

A message can take longer than `failure_timeout` to cross, so a busy node looked like a slow one. [186](186-a-node-that-is-receiving-is-not-silent.md) and three later fixes
each added an excuse. The excuses hid real faults (BUG-1551), and still missed cases (BUG-370 and 1120).

## What was built

Each message inside a region carries its sending time, and echoes the least delay that its sender has lately seen the other way. The clocks' offset cancels in the sum.
That gives two measures which load does not change, with no message of their own: the least round trip, and the rate while the link has a backlog. It adds about 12 bytes to a message.
The meter has no I/O and sits in the protocol, so the simulator runs it. [281](281-one-rule-ejects-a-slow-node.md) uses it.

A full queue now resets its link, where it dropped single messages. Both ends hear of each new connection.

## How many connections

| Data inside a region | Result |
|---|---|
| One | Not built. A connection carried 39 to 175 MB/s between real machines ([90](90-striped-streams.md)), which is less than a hot shard. |
| Four | The scripts on cards of 1 MB/s pass. But with connections capped at 4 MB/s, a hot shard's remote reader is 244 ms behind, and may be 200. |
| Five | That script passes. Heartbeats now wait too long behind a chunk of each connection: healthy nodes lose their lanes in 2 of 8 seeds. |
| **Eight, of which four are used while each carries under 2 MiB/s** | In use |

A link between nodes opens its connections once it has carried 32 KiB, and keeps them. Striping copies each byte three times, so a wide stream now reads and writes its first
connection directly until congestion is reported.

## What was planned and not built

- **Deleting the congestion detector and the invitations.** Clients need both: 5,000 of them with eight connections each are too many, and a far client needs more than one.
  The detector's report is also what tells a node's link to begin spreading.
- **Frames of bounded size with priorities, on one connection.** Each channel already has its own connections, and a receiver hears of each 16 KiB of an unfinished message.
  Heartbeats wait at the network card, which the order of frames does not reach.
- **Deleting the parts of catch-ups and pages.** A lane's state can be larger than any message, and pages are shared fairly among one client's readers.

## The thresholds in 0.5

Striping begins once the receiver spends a quarter of its time waiting in the middle of a message. Bulk links keep eight connections while in use, and so do data links inside a region.
A client adds connections only when its one is too slow, and closes them after 10 to 20 idle seconds.
