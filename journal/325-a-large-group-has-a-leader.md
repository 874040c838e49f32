# 325: A large group has a leader, whose digests spare the others its log

2027-01-08. Status: in use. Code: `crates/client/src/machine/group/leader.rs`, `crates/client/src/recipes/group/bulk.rs`.

## The problem

Each member read every commit and heartbeat, so 256 members read 128 MB/s for 4 MB/s of data. Each also joined by a plan of its own, and gave shards away by another, with all the rest racing for the same guard.

## Options

These were reasoned about, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| Learn of plans only from failed guards | A guard sees no remote claim, so a lease would no longer show that the member had heard of a move. |
| Put plans on two shards, and follow only the second | Every plan becomes atomic across lanes, and every stored group changes. Leases and heartbeats still need something twice a second. |
| **One member reads all, and says which stretch had no news** | A second mode, for groups of over 12. The log is as it was, and without digests a member just reads it. |

A member that passes over commits has stale places for other members' shards. The plan that gives it a shard nearly always covers what it passed over. If not, it loads the log as a newcomer would.

Only a shard's owner knows when it has no uncommitted work. So owners now offer their shards, and the leader takes all offers, joins and leavers into one plan.

A first version let a leaving leader end without a last digest. The others' commits then waited 1.2 s. Its test passed by luck until the readers' timing changed.

## Measured

Three nodes shared three cores of a machine with twice as much work as cores.

| 256 members, on 256 shards | Before | After |
|---|--:|--:|
| From the first join over HTTP until each has one shard | 11.5 and 13.0 s | 3.8 and 1.4 s |
| CPU seconds of the nodes for that, which ran the members | 30.1 and 29.1 | 4.0 and 2.9 |
| All leaving at once | 4.2 and 5.0 s | 0.8 and 0.5 s |
| Bytes that 256 `sennit read` processes received, for 12 MB of data | They did not form in 39 s | 15.8 MB |

Those processes took over 15 s to form afterwards too. In a profile of their first 4 s, 59% of their CPU went to clearing fresh memory.

## Describing a thousand groups

A load of one log searches back through its lane, and takes dozens of requests. Logs of up to 64 records are now read whole by one reader, and the last 7 s of longer ones by another.
Groups of the same topics share their totals. A long log that is idle is still loaded by itself.

| 1,000 new groups of one topic, on the same three cores | Before | After |
|---|--:|--:|
| `group list` | 1.8 s | 0.6 and 1.0 s |
| `status` | 211 and 230 groups, in the 2 s that it allows | All, in 0.9 and 1.1 s |
| `group describe --all` | | 1.2 and 1.4 s |
