# The first design

2027-01-01. Status: history. Version 0.1 was built from it, and [PROTOCOL.md](../docs/PROTOCOL.md) describes what exists now.

The early entries argue with "the first design". It was written, modelled and attacked on paper before any code, and is not in this repository. This is a summary.

## What it proposed, and what stayed

Shards are grouped in lanes, each with a head and a few replicas. A record is committed when all replicas have fsynced it. A controller, which is a Raft group,
changes a lane's replica set under a new generation. Stamps are logical clocks, so a region has no sequencer. Servers run Skeen's agreement for atomic appends, so a dead client
leaves nothing half done. A region cuts its history into epochs of about 10 ms, and admits a remote epoch once every lane has copied it and its causes are admitted.
Lanes pull remote records from the origin, or else from any region that has them. All of that stayed.

It ruled out three simpler ways to order regions. A version vector over 1,200 chains is 48 times the payload. Merging by wall clock stalls in a split. And if each head
interleaved remote entries as they arrived, a remote atomic append could have a different place on each of its shards.

## What changed

| The first design | Now | Why |
|---|---|---|
| Replicas and controller members keep their promises on disk, and catch up after a restart before they vote | A restarted process is a new member, and Raft's log is in memory | [01](01-members-are-runs.md) |
| Each epoch's record lists the remote epochs that it admits, in order, and readers need those lists | Epoch numbers are Lamport clocks, and an admission is one number for each origin | [02](02-one-order-without-lists.md) |
| A read to the end waits while the epoch log fails over | It asks all the other lanes instead | [02](02-one-order-without-lists.md) |
| A participant's tentative slot holds the payload | A reservation is only a stamp | [03](03-payload-in-the-outcome.md) |
| Appends are numbered for each writer and shard | Batches are numbered for each client and lane | [03](03-payload-in-the-outcome.md) |
| A torn tail is cut, and other damage is repaired | Nothing is cut: whatever fails its checksum is a gap | [04](04-one-log-per-node.md) |
| Records go down a chain of replicas | The head sends to each, or stripes them when it is busy | [12](12-four-trade-offs.md), [89](89-replicas-share-the-sending.md) |
| A new replica copies its lane's whole history in the background | Old records stay where they were written | [98](98-the-range-map-is-what-disks-report.md) |

It left four trade-offs to be built both ways, which [12](12-four-trade-offs.md) did, and three settings to be measured, which [13](13-lanes-epochs-timeouts.md) did.
