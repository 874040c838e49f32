# A group gets an atomic entry only on its home shard

2027-01-02. Status: adopted. Code: `crates/client/src/machine/group/places.rs`. Repeat with `cargo test -p sennit-sim --test group_edges`.

## The problem

A group has a place on each shard, so an entry with several shards of the topic came to each of their owners. An application sent 212 confirmations for 197 sales, with no fault.

## Options

| Option | Its cost |
|---|---|
| Tell applications to drop repeats, as we did | "Exactly once" is then false for the entries that a state machine writes. |
| Have the owners wait for one another | It keeps every shard's order, but one slow member stops the rest. |
| **Deliver it on its lowest shard of the topic** | It has no order with the other shards' entries. |

The other owners skip it. A shard that has only such entries would never be committed, and would fall behind retention. So a member with no uncommitted work puts its place in its next
heartbeat. That needs no guard (G4), because any owner would skip the same entries.

It is not enough to ask who owns the home shard. One member may own both, with the home shard further on. So it also checks that shard's place.

## Many members

The places used to be one bookmark, which every member rebuilt for each commit and copied for each heartbeat. They are now a table by shard number.

With 256 members in one Python process, a shard each and three regions, joining and then committing once each did not finish in 400 s before. Now they join one by one in 31 to 39 s, and
255 commits take 3.3 s from eight threads. The machine was busy with other work. Every member still reads every heartbeat, so a group's cost grows with the square of its members.
