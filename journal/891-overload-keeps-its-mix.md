# 891: Overload was compared with another mix's peak

2027-01-10. Status: in use. Code: `testing/lab/src/bench/load/{backlog,flow}.rs`.

**The mix now holds, but the scene still misses: its worst second has 83.5% of the peak, against 85%.**

## The problem

`overload` acknowledged 74 and 80% of its peak, against 85%, and sped up once its offer had ended ([720](720-batching-behind-a-node-that-lags.md)).

The generator kept two backlogs for each lane, one of single-shard appends and one of atomic ones, and submitted from each whatever the SDK had room for. The SDK gives atomic appends
[as much of a crowded lane's work as batches get](bug-2721-atomic-appends-starve-on-a-crowded-lane.md), so they went ahead. After the offer, what was left had hardly any. An atomic append costs the engines as much as dozens of others, so those seconds were the fastest.

The scene was run at a ninth of its rate, with servers and generator on four busy cores. It offers 2% of atomic appends, and the overload ends at the ninth second.
At that rate most of the queue is in the SDK, so this shows the SDK's part in the drift more than the generator's.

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

## What it gains

The scene ran once each way on 32 cores, of which the host withheld about 1.2. Neither run had a violation or a failover.

| Second | 3 | 4 | 5 | 6 | 7 | 8 | 10 | 12 | 14 | 16 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before: millions acknowledged | 3.29 | **3.26** | 3.49 | 3.59 | 3.68 | 3.54 | 3.51 | 3.97 | 3.88 | 3.98 |
| Atomic, % | 3.0 | 3.2 | 2.9 | 2.6 | 2.2 | 2.4 | 1.9 | 1.7 | 1.9 | 1.1 |
| After: millions acknowledged | 3.36 | 3.69 | **3.52** | 4.05 | 4.08 | 3.96 | 4.07 | 4.16 | 3.97 | 3.39 |
| Atomic, % | 2.8 | 2.3 | 2.1 | 2.0 | 2.0 | 2.0 | 2.0 | 1.9 | 1.7 | 1.8 |

| | Peak | Seconds 4 to 8: mean | The worst, which is judged |
|---|--:|--:|--:|
| Before | 3.92 million | 3.51, or 90% | 3.26, or 83.0% |
| After | 4.21 million | 3.86, or 92% | 3.52, or 83.5% |

One pair does not show a gain, and no cluster is faster for this: the judged seconds only have fewer atomic appends than they had. A fleet whose atomic appends come from other callers than its plain ones will still see the mix shift.

## What stands in the way

The peak is now within 5% of the overload's last three seconds. What is left is the first three seconds of the overload, which are 12 to 20% under the peak.
In the first two the SDK's buffers are filling, and atomic appends still get ahead there. The third has the right mix, and is not explained. Memory that is touched for the first time is one suspect, and the host is another.

## Wrong guesses

- That the generator ran out of CPU in counting what falls due. In the small run its busiest thread was 18% busy at its peak. An unoptimised build did show that.
- That one client with no room held up the others of its thread. In this scene each has a thread of its own.
- That atomic appends always get ahead. With two clients, in place of 16, they fell behind to 1.5%, which the generator still allows.
- That the drift was the whole miss, and that the peak would fall without it.
