# A reservation has no payload, and deduplication is by client

2027-01-01. Status: in use. [94](94-agreement-is-batched-by-record.md) writes most payloads only once. Code: `crates/protocol/src/lane/atomic/mod.rs`, `crates/protocol/src/state/dedup/mod.rs`.
Nothing was measured.

Departures from the first design, made to keep state small. They were decided by arithmetic before any code.

## Slots

The first design put an atomic entry's payload in the participant's tentative slot, and only the final stamp in the
outcome. A reader that starts in the middle of a stream would then meet outcomes whose payloads lie somewhere behind
it, and retention would have to keep those.

Here the slot is only a stamp, and the payload comes with the outcome. Every record's header lists the slots that are
still open. Any record can then be understood alone: a reader seeks by clock and never looks back, and a server needs
no state to serve it. The same property lets a copy leap ahead and fill in behind.

The price is that the decider keeps the payload in its decision until all slots have it, so it writes the payload
twice. At 2% atomic appends that is 2% more bytes. An atomic entry is also stored once in each of its shards, even
where two share a lane.

## Duplicates

The first design numbered appends for each (writer, shard). With 50,000 sessions on 400 shards that is 20 million
counters, each replicated and checkpointed, and one lookup for every entry on every replica.

Here a *client* numbers its *batches* to each lane, and its sessions share those numbers. Order within a shard follows
from order within the lane. The head does one lookup for each batch, and followers never look at an entry.

We first meant refusals to be answered at once, and to count as definite only on a first attempt. That needs the client
to count attempts and the network never to repeat one. Committing the refusal as the batch's receipt is slower, but
leaves one path and no special cases. The catch is a full disk, where refusing takes space: so a head then writes ten
records a second at most, out of a reserve, and a client that is refused stays away for a second.

## Forgetting

A bounded table must forget writers, and then a very late retry looks new. A time limit would rest on clocks. Instead,
an append carries the stamp that it was first sent after, and is always stamped above it. If the newest thing that the
lane has forgotten is older than that, the append cannot be among the forgotten. Otherwise the answer is "too old".
