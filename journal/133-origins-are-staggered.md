# Each origin writes a shard in another lane

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use, in clusters of more than 16 lanes |
| Code | `Layout` in `crates/wire/src/cluster.rs` |
| Repeat | `sennit bench testing/workloads/targets/balance-24.toml` |

## The problem

A lane's three replicas hold its own stream and every other region's copy of it. A shard that is hot is usually hot in every region, so three nodes
take three hot streams, and serve all their readers. With Zipf 0.99 over 400 shards the hottest shard has 15% of the load. On 24 nodes a
fair share is 4%, so no placement of whole lanes can be even.

## Options

| Option | Verdict |
|---|---|
| A replica set for each stream, and not for each lane | Not built. It triples the sets that the controller places and fails over. A copy would also lose the local log that now records what is admitted. |
| Rotate the map from shards to lanes for each origin | Built. The controller, the replicas and shipping do not change, since none of them looks at shards. |

With the rotation, origin `o` writes shard `s` in lane `(s + o × stagger) mod lanes`. Lane 0 then holds east's stream of the hottest shard, and the
other regions' streams of cooler ones. The order is unchanged, because a reader already merges streams by stamp and asks each stream separately.

## What it costs

A reader of one shard needs one lane for each origin, so up to three nodes and not one. A trim goes to as many heads. On a few nodes there is nothing to gain,
since every node has a part in most lanes. So the stagger is zero up to 16 lanes, and in every cluster that 0.2 made.

Three simulator seeds in seven use a stagger.

## What failed

A simulated test of 72 nodes at a rate that makes the balancer act ran for over seven minutes, and was dropped for the workload above.
