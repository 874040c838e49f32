# A member is one boot of a process, and the controller keeps no log on disk

2027-01-01. Status: in use. [98](98-the-range-map-is-what-disks-report.md) ended its learners, and [86](86-going-on-without-a-node.md) lets a region go on without a node. Code: `crates/protocol/src/lane/replica/recovery.rs`, `crates/protocol/src/control/bootstrap.rs`.
Nothing was measured.

## The problem

A node can come back with an empty disk, a damaged one, or last week's. The last is the hard one, because an old
copy looks whole: it has valid checksums, a plausible log and a record of its promises, minus the recent ones. Kafka
lost acknowledged data this way (KIP-966). Raft assumes that it cannot happen, and we must survive it in the lanes and
in the controller's Raft group alike.

## Options

These were compared by argument, not by measurement: the question is which is right.

1. **Persist promises, and detect rollback.** A counter of starts on the disk, remembered by the controller. But a
   copy taken during the last run has the right counter. Nothing that is on a disk can vouch for that disk.
2. **Persist promises, and distrust them after every restart**, as the first design did for lanes. This is right, but
   then the persisted promise is never relied on, and it costs a sync in every failover.
3. **Do not persist them.** Name each member by node and by a random run id. A process takes part only in
   generations that name its run, so a restarted one cannot break an old promise: it is not the one who made it.

We chose 3. Empty, old, torn and whole disks all take one path, which every ordinary restart exercises. Sealing a
generation is a message and no sync.

## The same for the controller

With Raft on disk we would have needed a protocol to stop a restarted member from voting until it had caught up, and
*also* a way to form the controller again when most members had lost their disks. That second path would almost never
have run. With the run id as the Raft id, a restarted member is simply a new member, and Raft's own rules hold with
the log in memory. Forming again from the maps on the nodes' disks becomes the only way that a controller ever starts,
so it runs at every cold start and in every simulator seed. A slow disk cannot slow the controller, either.

## What it costs

- If most of the controller's members restart at once, **every** node of the region must answer before there is a
  controller again. Raft on disk would need only a majority, by trusting disks. After a power cut from which one machine
  never returns, an operator must run `sennit admin forget`. That machine's lanes would have needed the operator
  anyway, but here all lanes do. We looked for a rule that needs fewer: a generation of two members, one wiped and one
  missing, defeats every one that we found.
- Every restart is a new generation for the node's lanes, even if it was back in a moment.
