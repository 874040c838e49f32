# 891: Overload was compared with another mix's peak

2027-01-10. Status: in use. Code: `testing/lab/src/bench/load/{backlog,flow}.rs`.

## The problem

`overload` acknowledged 74 and 80% of its peak, against 85%, and sped up once its offer had ended ([720](720-batching-behind-a-node-that-lags.md)).

The generator kept two backlogs for each lane, one of single-shard appends and one of atomic ones, and submitted from each whatever the SDK had room for. The SDK gives atomic appends
[as much of a crowded lane's work as batches get](bug-2721-atomic-appends-starve-on-a-crowded-lane.md), so they went ahead. After the offer, what was left had hardly any. An atomic append costs the engines as much as dozens of others, so that was the peak.

The scene was run at a ninth of its rate, with servers and generator on four busy cores. It offers 2% of atomic appends throughout, until the ninth second.

| Second | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Acknowledged, thousands | 535 | 411 | 404 | 409 | 487 | 599 | 820 | 1,047 | 825 |
| Atomic, % | 2.5 | 3.1 | 3.2 | 3.2 | 3.3 | 3.2 | 2.0 | 0.9 | 0.2 |

## The change

An atomic append no longer overtakes the single-shard appends that wait for a lane. They may still overtake it, since it may be waiting for a dead lane elsewhere.
It waits in the backlog of one of its shards, taken in turn, so each lane's backlog has the workload's mix. The scene, its rate and its targets are as they were, and every wait still counts from the due time.

| Not built | Why |
|---|---|
| It waits for all of its lanes | The slowest would then hold the share under 2% during the overload, which makes the scene easier. |
| One count for all lanes | A dead lane would hold up atomic appends that do not touch it. |
| A smaller share for atomic appends in the SDK | They once queued for seconds that way (BUG-2721). |

**No cluster is faster for this.** The judged seconds have fewer atomic appends than they had, and the peak has more. A fleet whose atomic appends come from other callers than its plain ones will still see the mix shift, and so fewer entries a second.

## Wrong guesses

- That the generator ran out of CPU in counting what falls due. Its busiest thread was 18% busy at its peak.
- That one client with no room held up the others of its thread. In this scene each has a thread of its own.
